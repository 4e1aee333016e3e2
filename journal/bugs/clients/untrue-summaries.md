# Reports that said more than was known

**Found by** models that tried release 0.6.0 as users would. No data was wrong in any of them.

| The report | Why it was untrue | Now |
|---|---|---|
| "The source's program was not running", for trains that it had skipped | Control nodes forgot a program as it said goodbye, and judged its last `late_s` of trains afterwards | They keep its last words. Those name the trains that it left unsaved, which alone are blamed on its end |
| "modules 0-1 in 5 partial trains", where none lacked both | Modules with equal counts were joined | "each in", unless the count is that of all partial trains |
| A photon counter's common mode "was subtracted", and was doubtful in 927 chips | Imported constants take the path that works in photons, which lacked the limit of 8 ADU. The file's attribute only repeated the key | A run with under 8 ADU a photon begins with common mode off, so processing, files and summary agree |
| "Constants of dark run 1", for an import | An import is a dark run in the catalog | It is called an import |
| `doctor` gave `ok` beside "no control node can say whether they do" | It checks the configuration, and quoted the sentence of `status` | It says what it has checked |
| A Bluesky scan succeeded in silence with a dead source | Steps read only the detector's ledger | The scan ends with a warning. A step does not wait for it, since that would cost `late_s` each time |

**Test.** `test_true_summaries.py`, and `AProgramThatHasLeftIsNotCalledAbsentForTrainsThatItSkipped` in the simulator.

**What is left.** The catalog does not know imported gains. So a counter whose gain of 1 is only imported, with no `adu_per_photon`, still has common mode looked for.
