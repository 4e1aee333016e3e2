# A front-end that its packet log had overtaken once never caught up

**Found by** `bench/udp` at 1,500 Hz on a crowded machine, with 0.6.0 as with the new code. No run would start for two minutes: "the detector sends no packets". But `packets` rose eight times as fast as the emulator sent.

**Cause.** After an overrun the reader went to the log's oldest record, 8 to 12 MB ahead of the writer. The first train there is cut, and the sorter waits 0.1 s of packets for its rest.
Reading those took longer than the writer needed for 12 MB. So the reader was overtaken again, forgot all, and went back. At 10 Hz the writer rests between bursts, which hid this.

**Fix.** Each further overrun before the reader has caught up doubles its lead, up to half of the log. The first still resumes at the oldest record, so a pause a little longer than `buffer_s` costs no more than before.
Silence is now measured up to the last record that was read, and not by the clock, so a front-end that is behind no longer blames the detector.

**A wrong guess.** That the emulator's new lockstep had stopped it.

**Test.** `AQuickerReaderCatchesUpAfterItWasOvertaken`, in `tests/unit/udp/packet_log_test.cpp`.
