# A trusted frame counter shifted all later trains

**Found by** a model, reading the manual.

**How it showed.** With `trust_frame_counter`, after one short burst every train had frames of two triggers. A module that missed a trigger stayed one behind the others, in complete trains.

**Cause.** Frames were counted off from frame 1, whatever their cells, timestamps and arrivals said. With no clocks, one early train that had reached the modules together proved their step for ever.

**Fix.** Timestamps are used if there are any. Otherwise a train ends where its first memory cell comes again. Modules whose trains arrive a trigger apart lose their proof.

**Tests.** `WithNoTimestamps…` in `tests/unit/frontend/right_frames_test.cpp`, and two in `test_udp_without_timestamps.py`.

**Wrong guesses.** Rests that keep the beat were taken for the starts of bursts. A model showed that stalls of 70 ms within four bursts in a row then mixed triggers which had been stored rightly before. With no cells the two look the same, so rests are not used at all (`WithNoTimestampsStallsWithinBurstsInARowMixNoTriggers`). One late train is no proof either: a module that catches up slowly lost 15 trains until the front-end marked those.

**Cost.** A module's delay of about a period or more that lasts for several trains is taken for a missed trigger, unless `arrival_tolerance_s` covers it: 120 ms for five trains at 10 Hz costs it about seven. Until it catches up, the two look the same.

**Left.** What this left open, and its cost, are dealt with in [shifted bursts](shifted-bursts-with-no-timestamps.md) and [lags](lags-and-missed-triggers.md).
