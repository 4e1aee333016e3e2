# Adopted trains were saved below an aim that they could have met

**Found by** the simulator, with `--machines --seeds 108256` and `205799`. A model traced both. The floor of one node held each time, and sealing would have raised the trains. 0.5.0 has the same code.

| How it showed | Cause | Fix |
|---|---|---|
| One machine's disks failed or drained. An adopted train's verdict listed both machines, but would not have survived the one that worked | Only the working nodes said what was due, but a copy on any node counted towards it. So a piece on a failing disk stood in for one on a working node | A layout must survive all that the working nodes and its own allow together. Failing that, only the working nodes' copies count |
| A train in doubt had waited for room for longer than the patience. When room came, it was saved as soon as it met the floor | Salvage earns time by having more pieces than ever before. A disk had been lost, so the first new piece only made up for that | Room on a node that salvage waits for earns 3 s too, once |

**A wrong guess.** That laying data out for several aims had brought the first in.

**A failed attempt.** At first, room earned time at every sweep in which salvage had not planned anew, so a run never closed. Seed 205799 showed that.

**Cost.** While a machine fails or drains, some adopted trains get their verdict a second later.

**Tests.** `CopiesOnAMachineWhoseDisksFailDoNotStandInForParity` and `TrainsThatHaveLongLackedRoomGetTheirAimOnceThereIsSome`, in `tests/sim/salvage_test.cpp`.
