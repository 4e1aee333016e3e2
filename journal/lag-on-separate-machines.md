# Lag on separate machines

## The questions, written before the machines were borrowed

[Timeouts that follow TCP's round trips](lag.md) were shown to work only in the simulator, whose queues I modelled on a guess.

1. On real loaded links, do they end the false parkings and extra attempts? The old program (b4e016ee) and the new (f80a1b7c) run in turn on the same machines, at 80% of what plain TCP carries there.
2. Does a builder's intake halve while it sends as much, which would make the floor 2 W?

One machine has no links, so it can answer neither. The hall has 16 modules in place of 56, with the same shares of builders and storage nodes, so each link has about the same load.
If the old program parks no sound node's pieces at this size, the first question is not answered.
