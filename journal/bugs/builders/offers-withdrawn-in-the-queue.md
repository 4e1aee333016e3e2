# Pieces that waited for their turn read as missing

**Found by** two simulator scripts, after changes that only shifted their timing.

**How it showed.** A complete run in a healed hall did not read back, in 3 of 32 seeds. In another script a run took over 20 s, and up to 35 s, to close beside the repair of older runs, in at least 6 of 32.

**Wrong guess.** That pieces had been lost. The nodes had read and offered them.

**Cause.** A receiver granted the oldest train first. A node whose module began late in a range got no grant for 3 s, and took its offers back with the message that also means "I do not have it".
Two such nodes were more than parity covers. `fetch` starts over after such a failure; the simulator's reader does not. The same order put a closing run's pieces behind those of every older run, at each node that rebuilt for it.

**Fix.** Pieces from storage are served by the second in which they were offered. While bytes arrive, the receiver sends waiting nodes an empty grant, and does not take one for silent while bytes that were granted before its own are due.

| Not chosen | Why |
|---|---|
| A longer patience | A slower link outlasts it, and a dead reader holds memory for longer |
| Asking again after a withdrawal | The node would read the same pieces every 3 s |
| The newest run first | It starves the older ones, and their constants |

**Tests.** `Rebuilding.IsNotNeededByAReaderThatIsSlowToComeToANode` and `Rebuilding.OfOldRunsDoesNotKeepANewOneFromClosing`.

## A relief that spread

One of those seeds also had a median of 2.1 s to saved, where 0.8 s is usual. Two nodes with a strain of 0.92 and 0.97 had the backlog of a slow one, and were relieved for a gain of 5%, which parked their pieces too.
While another node is relieved, one that can keep up now needs a gain of 50%.
