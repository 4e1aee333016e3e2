# A range never settled when a full node gave a module back

CI showed this once, in `Sim/RepairRoom.TheFourthOfFourDisksIsRefilled/0` at ceeb286. At 7bdfc3c it fails 1 of 150 seeds. A model traced it. No release has it.

**How it showed.** An emptied disk was refilled by only eight ranges a minute, and some ranges never settled. No train was at risk, since nodes delete nothing until a placement settles.

**Cause.** A node that rebuilds another's module gives up its own parity of that range. When the module is handed back, that parity returns to it.
It must store the parity before it may delete the module, and a full node could not.

**Fix.** A module is handed back only by a node with room for the range's parity. The first step of each range, in which the returned node takes parity, asks no room of the others and makes that room.

**Test.** `EveningOut.ANodeWithNoRoomForItsOwnParityKeepsTheModule`. The script is unchanged, and now passes on 150 seeds.

**What failed.** Removing [a needless wake-up](../builders/restarted-dealer.md) moved the fault to another seed, and fixed nothing.

**Cost.** A node that stays nearly full keeps the extra modules until runs are deleted or freed.
