# Constants, and numbers that are right or marked as unknown

Seventeen of the eighteen tests in `test_photon_counts.py`, `test_constants.py`, `test_results.py` and `test_measured_frames.py` fail on
f3bd1d3, some only for a missing field or command. The lossless replay of JUNGFRAU frames passes there too.

## Which dark run is in use

It is computed from the runs in the catalog (`catalog/dark_runs.h`), and not stored. Each module's record holds its number of trains,
its noise and the checksum of its gains. The alternative was a pointer in the catalog, moved when a dark run finishes. That
needs a migration, a rule for deletion and a way through `recover`, and changes what old log entries do when they are replayed. Only
an operator's choice is stored, on the chosen run.

- The noise compared is the level that nine in ten pixels stay within. A median would miss light on a ring, and a mean would follow a
  few wild pixels. The factor 2.5 is passed, by calculation, at 0.11 photons a pixel, where the median offset is off by 1.4 ADU.
- One train has no noise, and dark runs of 0.1.0 have none recorded. Against those, the limit is half a photon.
- A short dark run may replace one that is as short. Otherwise a hall that always takes 4 trains would keep its first for ever.
- Light that is the same in every frame, as from a replay of one train, looks like an offset. Nothing detects that.
- Deleting the dark run in use can put one in use that it had kept out. Runs then warn if that one looks poor.

## One version of the gains

Storage nodes had read the gain file when they started. Three designs, of which I built only the last:

| Design | Against it |
|---|---|
| The client or a control node reads the file and sends it with the start | 4 MB through etcd, and machines that never needed the file would need it |
| The first module's checksum binds the others | A node with another file can never finish, and the dark run hangs |
| Each node reads the file when it computes, and records its checksum or its error | A dark run with different files is wasted, but it finishes and says so |

## A run right after a dark run

Control nodes refuse a start while a dark run's constants are pending, and wait 2.5 s for that to pass. The client first waits up
to 60 s, because a start's own deadline must stay short. `constants use` or `--processing raw` gets past a dark run that is stuck.

## A module without constants

Its photons cannot be stored, so any answer loses data unless the run is refused. Refusing always would stop a hall with one dead
module. So a `photons` run is refused if that front-end is up, and has partial trains if it comes back later.

## Tunings and the train rate

A train's ID is the number of periods since 1970, so halving the rate puts every tuning decades ahead. A tuning can be set at most an
hour ahead, so one beyond that is from another numbering. Starts and retunings carry that horizon, because the catalog has no clock.
Old log entries have none, and replay as they did. Storing the rate with the tuning would not have covered clocks that are set back.

## Saturation

65535 marks a count as unknown, as it does for photon counters. It compresses to nothing and needs no second dataset. The ceiling of a
replayed detector is not known, so a frame with no value above 16383 is taken as 14-bit. A fixed 16383 would mask the bright half of a
16-bit frame, and a fixed 65535 would miss every saturated pixel of a 14-bit one.

## Hits in a partial train

The missing pixels could all have been lit, and one module of 16 is five times the default threshold. So the only rule that loses no hit keeps
every frame. Judging by the share among the modules present had kept 48 frames for 52 hits.

## The manual's caveats

Each warning of the manual at f3bd1d3 that describes a wrong result or a loss under default settings, and what became of it.

| Caveat | Outcome |
|---|---|
| Common mode needs sparse frames | Removed: `common-mode.md` |
| Correction saturates at ±32767 ADU | Removed. Only the int16 given to stages does, and it is counted |
| A module that the dark run lacks is stored as zeros | Removed |
| New gains need a restart of the storage nodes | Removed |
| Use `--wait` after a dark run | Removed |
| Hits count the modules that the train has | Results name the others, and no possible hit is dropped |
| Do not `record` the detector device | Reworded. It is off by default, and what it stores is true: the device's values, with the ID of their train |
| A late retuning leaves trains without results, or filtered by the older tuning | Stays. Both are marked for each train. `calibration.md` says why it cannot be closed |
| A train has no results if its builder died before its verdict | Stays, marked by `known` |
| The default thresholds suit the synthetic detector | Stays. No frame is dropped by default |
| A run without `--trains` can fill the disks | Removed: it ends by itself |
| Commands reach another hall on the same ports | Removed |
| `sudo trainline up` leaves files that the service cannot write | Removed: it is refused |
| A sole surviving control node may lack verdicts; remove `catalog-mark` | Removed: storage nodes keep copies of the catalog |
| An old control disk forgets verdicts; two lost ones need an operator | Removed by the same copies, except when a control node is also gone for good |
| A storage node that is down may show an old copy of a file | Reworded: both copies hold the same trains |
| A bluesky step's first train depends on the scanning machine's clock | Removed |
| Recorded integers are f64 | Removed for those that f64 cannot hold |
| Replay needs uint16, and whole trains | Removed. `lzf` still needs a plugin, and is refused without one |
| No two halls may share a `data_dir`; stop a hall before moving its folder | Stay as advice. Storage leaves alone what is another hall's |
| Device values are unknown after two minutes without a catalog, and are matched by clocks | Stay. Unknown values are marked |
| Ctrl-C does not stop a move; settings do not follow a device to another server | Stay. Neither stores a wrong number |
| With two control nodes down a run cannot be stopped; a very late start loses a run's first trains | Stay. They take two faults, and losses are in the ledger |
| A clock that is off by seconds makes trains partial or lost | Stays. They are in the ledger, and `status` names the node |
| A builder that dies while storage stalls or a front-end is late loses trains; slow links lose whole trains; a front-end's pause of 1.5 s makes trains partial; `port_queue_kib` can be too small or too large | Left to the work on scheduling and transport. `docs/promises.md` says what remains |
