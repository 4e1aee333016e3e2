# Trains that no header ties to a trigger

## The problem

With `trust_frame_counter` and no timestamps, a module that misses a trigger goes on counting. Only its packets' arrivals show that it is now a trigger late.
With frames 1 ms apart and 0.9 ms of jitter, the unit tests' hall stored frames of two triggers as complete trains. Release 0.6.0 wrote that into the promises as a limit.

## Options

| Option | Why not |
|---|---|
| Another rule on arrivals | 800 lines of such rules have five open faults. A module that is late for good and one that has slipped give the same packets, so no rule can be right for both |
| Refuse such detectors | It ends a documented use, and with a single shot a second nothing is in doubt |
| Mark only the trains that come in jitter | The same guess under another name. A slip outlasts the jitter that hid it, and a train that is wrongly left unmarked is the old fault |
| Mark every train of such a run (chosen) | |

The mark follows from two facts that every run since 0.5.0 has recorded: it is `identified_by` frame numbers, and `checked_by` arrivals. So stored runs get it too, and verdicts that are rebuilt from pieces cannot lose it, as they would lose a flag of their own.
The rules on arrivals stay, and still keep apart what they can see.

In the files the mark is `INDEX/flag` = 0, which is how European XFEL marks a train whose ID did not come from the timing system. EXtra-data includes such trains unless it is told `inc_suspect_trains=False`, so no script loses data by it.

## Timestamps that stop

The mark is fixed when the run starts. A test whose detector stopped giving timestamps in mid-run got 25 more complete trains, judged by arrivals and unmarked.
A flag in each verdict would cover that, at the price of a field in verdicts, pieces and adoption for a case that needs new firmware in mid-run. Instead such a module's frames are kept apart, with a reason that says to start a new run.
