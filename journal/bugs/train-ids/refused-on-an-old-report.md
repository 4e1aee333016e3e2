# A run was refused for what the detector no longer sent

CI found it, in `test_darks_must_cover_every_stage_and_cell_and_each_part_is_renewed_alone`, on a commit that had just passed. The detector was back in cells that had pedestals, and `run start` named the old ones.

The coordinator judges cells, gain mode and exposure time by the front-ends' last reports, which come every 200 ms. It accepted a run only after fresh ones, but refused at once. So a script that sets the detector and then starts a run could be refused for no reason.
The test waited for five more train IDs, and a restarted emulator skips that many.

Such a refusal now comes only after the wait that other passing objections have, so it takes 2.5 s. `test_no_run_is_refused_for_what_the_detector_sent_before_it_was_asked_for` failed in seven runs of seven without that.

A first test restarted the emulator, as CI's did, and never failed in 40 trials. The likely reason is that a gap of over 0.7 s looks like a silent detector, which was waited out already, and only an idle machine restarts it faster. So CI's own instance was not reproduced.

Three tests had a wait of their own for a restarted emulator. They share one now, which goes by the clock and cannot take the gap for trains.
