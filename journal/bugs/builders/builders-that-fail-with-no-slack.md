# Builders that die or slow down when there is no slack

A model wrote expected failures for these two known issues. It tried no fix.

**Nine in ten become slow at once.** Of 100 simulated builders, 90 drop to a tenth of their speed, and 13 to 18 of 150 trains were lost in two seeds. A builder shows its speed only by taking in a train. The test is `NineInTenThatBecomeSlowAtOnceCostNoTrain`.

**One dies in a stall that has left no memory for copies.** No program can save those trains. Once a stall has lasted until the trains fill more than half of all buffers and memory, some of them have a single copy, which dies with its node.
Two copies of each would mean dropping the later trains for certain, also when no builder dies. So copies give way (`CopiesGiveTheirMemoryToNewTrains`), and only the dead builder's trains are lost (`ABuilderDiesInAStallThatHasLeftNoMemoryForCopies`).
The same holds for links with no time for a copy. It is not shown that the hall uses all the slack that there is.
