# A moment of uneven room moved data

A model found this in unreleased code, with seed 2341 of the simulator.

**How it showed.** All disks lost most of their room at once. One node then took over parity from the others, and a run that had fitted was refused.

**Cause.** Nodes measure their room every half second, each at its own time. The last to do so seemed to have plenty, and the coordinator handed a share back to it at once.

**Fix.** It does so only after the room has been uneven for 3 s.

**Test.** `AMomentOfUnevenRoomMovesNothing` in `tests/sim/repair_room_test.cpp`.
