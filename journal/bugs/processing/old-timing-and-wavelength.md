# History by the present timing, and live photons by an old wavelength

Models that had not written the code found both, with real halls.

**History.** `history --trains` turned an ID into a time by the present map, which begins anew at a jump, and by the configured rate. For an ID outside that map it now takes the map of the newest run that has it.
A hall whose clock numbers the trains asks the control nodes only for trains over a day away, and for 2 s at most, since devices work with no quorum. An ID that the present timing has given again means the present train.
The tests are in `tests/system/test_history_by_train.py`.

**Live photons.** Between runs, a builder went by the geometry that it had read as it started. It now takes that of each `reload`, and of each run that begins.
`test_live_photons_between_runs_follow_a_new_wavelength` shows both. Neither fix has another cost.
