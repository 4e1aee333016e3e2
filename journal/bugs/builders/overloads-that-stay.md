# Costs of overload that stay

Models found these. A model wrote a scenario for each but 2.92, as an expected failure. For 3.5, see [the builders in line](builders-in-line-refused.md).

| Issue | Scenario | It shows | Tried |
|---|---|---|---|
| 2.45 | `SlowProcessors.ThatAreHalfIdleLoseNoTrainToALongStallOfStorage` | At 2 kHz, with processors half idle, a stall of 6 s spoils 1,792 of 28,000 trains. One of 20 s spoils 10,202 of 56,000 | Nothing new |
| 3.3 | `NarrowBuilders.ThatTurnSlowHoldNoTrainForLong` | A builder that turns 20 times slower holds a train for over 2.5 s, and up to 3.6 s. One that turned 6 times slower stayed under 2.5 s | Nothing new |
| 3.3 | `Overload.OfManyBuildersPortsWastesLittle` | If a train needs 3.6 s to enter one of 24 builders, the hall saves 49% to 67% of its capacity | [Smaller grants](../../overload.md#what-is-left), earlier |
| 3.50 | `NarrowBuilders.CatchUpAfterAPauseIfStorageHoldsOnePiece` | Trains still take over 1 s from 15 s after a pause. The hall is at its limit without the pause too | Memory for two pieces ends it, as the test beside it shows. A node that took a second piece anyway would exceed `storage_memory_gb` |

2.92 has no scenario. The simulator's exporter is a stand-in that sends no bytes to the archive, and the real one writes through the kernel's file system.
A test needs real processes, and a network file system on the capped links.
