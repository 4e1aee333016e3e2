# A lesser block got its verdict in first

Four of 8,000 seeds with blocks lost healthy modules of a few trains. In each, all control nodes were down and module 0's front-end paused for longer than the buffer.

The other front-ends had let go of a block that a builder held, while it waited for module 0. That front-end woke, and offered its own cut of the same trains before it had read the claims. This second attempt had one module. It was told to wait once, for a lease, and was then stored. Both verdicts waited for the control nodes, and the lesser one came first.

Attempts at one key are ranked at each claim, so a single train never suffered this. Blocks that overlap were unrelated, except when one was already stored as the other began.

`frontend/dispatch/overlaps.cpp` now ranks them at each claim too:

| The other attempt | This one |
|---|---|
| Is stored, is at least as good, and has all its trains | Is closed |
| Has more modules in hand than this one expects | Waits, if it is partial |
| Has as many, began clearly earlier, and has frames that this one cannot get | Waits, if it is partial |

**A wait ends after half the patience.** Front-ends can disagree on which attempt is earlier, and the trains that only the waiting block has must not be given up. So a block that overlaps a stored one only in part can still come first, if the control nodes stay away for over 22 s.

Keeping the woken front-end from offering would have mended only these seeds. One that was cut off does the same.

With the round played alone and four fifths of its faults made pauses, 5 of 500 seeds failed before, and none of 1,500 after. `ALateChoosersBlocksDisplaceNoneThatBuildersHold` failed on all five of its seeds.
