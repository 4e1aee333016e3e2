# `recover` gave up trains that had not yet been triggered

A model found it on real processes. A dead storage node was written off during a run. Ten seconds later the control nodes were cut off for 20 s, and about 173 trains that were whole on disk were called "given up".

Giving up was a flag of the whole run, so for the rest of it no storage node was waited for. It now has a last train, which comes from the time of the order. A run and the command each gain a field; those of earlier releases have none, and mean all trains.

The newest verdict would have needed no clock, but stands still while too few nodes work, so the order would have reached nothing. The client takes the hall's time and not its own.

The cost: after a second outage, an operator must give up a second time. `CostsNoTrainOfARunWhoseEarlierTrainsWereGivenUp` shows the bug.
