# A dark run waited for its slowest spare copy

**Found by** the simulator, with `--seeds 1094215` at release 0.6.0.

**How it showed.** One of three storage nodes got a link of 87 bytes a second just as a dark run ended. The other two had all constants after 10 s. After a minute, the run had not finished.

**Cause.** Each holder computes constants from the dark trains, and the run finished only when all had. Nodes are found slow only under beam, and there was none.

**Fix.** If most nodes hold their constants and protect them as well as all would, the rest get as long again, and at least 5 s. The constants are then placed without them, and they get spare copies later.

**Test.** `OnANodeWithANarrowLinkHoldUpNoDarkRun`.
