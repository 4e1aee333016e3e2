# Bad constants took over, and good ones were dropped

Models that had not written the code found these at 0.3.1. The tests are in `tests/system/test_changing_constants.py` and
`test_fitting_constants.py`, and `CatalogTest.ADarkRunDoesNotPassOverAnImport`.

| How it showed | Cause | Fix |
|---|---|---|
| A lit dark run in stage 1 took over, and 100 photons became 0 | Noise was measured only in stage 0 | Each later stage's noise is kept, and compared with the same stage's |
| A dark run of 1,600 trains missed its 160 forced frames | Every second train was used, whatever it held | All of a JUNGFRAU's trains are read, and the first 32 of each cell and mode are used too |
| Pedestals of 0 were imported | The checks were skipped without gain stages | They apply, with 16-bit limits |
| `/thresholds` was ignored | The check for wrong names left thresholds out | It has them |
| A dark run beside an import dropped the import | Without gain stages it did not wait, and nothing checked as it committed | It waits for whatever it would renew, and the catalog checks that |
| A deleted import stayed in use | A later dark run had copied its parts | The deletion is refused, and names that run |
| A `raw` run's results changed in mid-run | Builders took the newest constants | The run names those that it is measured with |
| Saturated pixels of a `raw` run had a mask of 0 | `fetch` looked only at frames that the verdict named. A builder omits pixels that it knows as bad, and an adopted train names none | It looks at all frames, unless the count was made with the same constants as the files have |

Another model found five more, after those fixes. Their tests are in `tests/system/test_misleading_dark_runs.py`.

| How it showed | Cause | Fix |
|---|---|---|
| One lit train became stage 1's pedestal, so 700 photons were 0. One frame from before a switch of mode replaced stage 0's mask and noise, so all later dark runs were rejected | Trains were counted for the run, and any number of frames renewed a stage | A few stray frames renew nothing |
| A dark run in stage 0 put an AGIPD's old thresholds back, so 100 photons were 450 | The import left the old gain signals, from which each dark run makes thresholds | The import removes them |
| A lit dark run took over after one in high gain | Only the last mode's noise was kept | The other mode's is kept too |
| Deleting an unused dark run put a still older one in use | The run in use is found by replaying the takeovers of those that are left | The deletion records the run in use as a choice |

## Wrong guesses

Ignoring later-stage frames whose header does not say "forced" would catch any number of lit trains. But replayed frames and plugins have no such header.

Passing over every dark run that has parts of a deleted one looked like the literal promise. But it would silently bring back old pedestals,
and would change what an old log gives when it is replayed, since imports are conditional on the constants in use.

`test_a_dark_run_renews_imported_pedestals_and_keeps_the_gains` deleted an import and required its gains to stay in use, which is the bug.
It now requires the refusal, and the same counts.

## Cost

- A long JUNGFRAU dark run is read whole before its constants are ready.
- `fetch` decodes every frame of a run without constants.
- Dark runs and imports that build on each other are deleted newest first.
- The first dark run of a later stage has nothing to be compared with.
