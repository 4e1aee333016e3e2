# A trusted frame counter shifted all later trains

**Found by** a model, reading the manual.

**How it showed.** With `trust_frame_counter`, after one short burst every train had frames of two triggers. A module that missed a trigger stayed one behind the others, in complete trains.

**Cause.** Frames were counted off from frame 1, whatever their cells, timestamps and arrivals said. With no clocks, one early train that had reached the modules together proved their step for ever.

**Fix.** Timestamps are used if there are any. Otherwise a train ends where its first memory cell comes again, or at a rest after which bursts keep the beat (`rests.h`). It is held until that is known. Modules whose trains arrive a trigger apart lose their proof.

**Tests.** `WithNoTimestamps…` and `ATrustedCounterMayBeginAnywhere` in `tests/unit/frontend/right_frames_test.cpp`, and two in `test_udp_without_timestamps.py`.

**Wrong guesses.** A rest within a train is no proof, since a stalled sender makes them too. Nor is one late train: a module that catches up slowly lost 15 trains until the front-end marked those.

**Cost.** A train with a rest in it waits up to half of `buffer_s`. A module's delay that begins and then stays is taken for a missed trigger, unless `arrival_tolerance_s` covers it.

**Left.** Nothing tells a short burst from a stall if it has no cells and triggers come off the beat, less than half of `buffer_s` apart. Five bursts then set the count right. A missed trigger is unseen while triggers come faster than `train_rate_hz` or 175 Hz, or within `arrival_tolerance_s`.
