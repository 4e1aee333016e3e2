# Constants of another module, mode, cell or wavelength

Models that had not written the code found these at 0.3.1, by reading it and then running real halls. None needed a fault.
The tests are in `tests/system/test_fitting_constants.py`.

| How it showed | Cause | Fix |
|---|---|---|
| With default settings, a UDP detector's 2 photons were stored as 15 | The packets are always a JUNGFRAU's, but `gain_stages` defaulted to `"none"`, and so the gain to 66 ADU | The default follows the source |
| After a mask was imported, the cells 3, 2, 1, 0 got each other's offsets | A plain dark run's offsets go by row. The import took rows for cells | It is given the cell of each row |
| An `offset` run stored dark frames as −800 ADU, or as 1,500 | There is one set of offsets. It was that of the last mode in the file, and row *n* was cell *n* | An import asks the front-ends what is being sent. The catalog notes the mode, and a start compares mode and cells |
| `--keep hits` dropped every frame of a cell beyond the imported mask | All its pixels counted as masked, so it was measured as dark | Such a cell has no constants, and is kept |
| 10 photons were 5 in one module, and with `fetch --as photons` | Only the first gain's wavelength was checked, and only for `photons` runs | `why_gains_misfit` checks all, for `photons`, hits, `fetch` and the run's warnings. The run and its files note a misfit, for streams and `open_run` |
| Gains in ADU a keV for one module changed another's counts | One number, the run's ADU a photon, stands for both the energy and the nominal gain | The import fixes a configured gain in the other modules |

## What was tried

- **Offsets for each run**, made from its mode and cells, would remove the special case. But the checksum of the constants ties together front-ends, builders,
  stored pieces and the hard links between fetched folders. That was judged too wide, by reading, and not built.
- **Only checking at the start** was built first. It made the default `raw` after every import for a burst from cell 15, which is a JUNGFRAU's usual one,
  and `test_constants_are_those_of_the_cell_in_the_header` rightly failed. Hence the question to the front-ends.
- A plain `raw` run as the fallback would have lost `fetch --as photons`. So a `raw` run can now have constants.

## Cost

- A UDP hall without `gain_stages` needs new dark runs, or the key.
- After a change of mode or cells, the default is `raw` until the next dark run, which compresses less.
- An import waits up to a second for a front-end that is silent.

For a mode or cell that changes in mid-run, see [mode-changed-in-mid-run.md](mode-changed-in-mid-run.md).
