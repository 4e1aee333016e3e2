# Trains that lack only parity, or copies of their constants, wait

## The problem

With two of three storage nodes paused, 25 of 40 trains had no verdict after six times the patience. One page of the manual said that such trains are lost, and another that they may wait.
The simulator had met this twice, and had been changed to mend such a fault at once.

Reading the sweeper showed three behaviours, and not one:

| A train lacked only parity, and | It was |
|---|---|
| Too few nodes worked, and none was full | Kept waiting. `status` said so after the patience, without naming the nodes, and `run wait` named only a train ID |
| Any node was full | Lost after the patience |
| Enough nodes worked, but could not reach each other | Lost after the patience |

Giving up then took another patience, and a third for a source's trains, whose salvage begins only once the detector's trains have their verdicts.

Constants had the opposite flaw. Builders keep them in memory, so trains were called saved while the constants had one copy in reach, or none.

## What was chosen

**No timer loses a train that can be read.** The patience only lowers what is asked, from the aim to the floor. An operator's order ends the wait, within seconds if storage has taken nothing for a patience.
The coordinator words what each run waits for once, and both `status` and `run wait` print that.

**A gate in each control node holds back the verdicts that would save a train while its constants are below the floor.** Builders already repeat verdicts, take the control nodes in turn, and keep only the verdict meanwhile.
The placer has such constants copied at once, where it used to wait for `repair_after_s`, or for the patience if two nodes were gone. With two of three holders powered off, no train of 100 is lost, and the slowest takes under 5 s in the simulator.

## Options that were not built

| Option | Why not |
|---|---|
| Refuse such verdicts in the catalog's rules | A log of 0.6.0 may have one, and would then replay differently |
| Admit a verdict only once every holder has reported since its trigger | It would add up to 200 ms to every train, to tell apart losses just before and just after a verdict, which cost the same |
| Let storage fetch constants from the nodes that apply them | It would save the run when every copy is destroyed. It needs the gate as well, for the time that this takes. It is the next step |
| Go on losing trains on full disks, so that their run can be deleted | Deleting other runs saves them. The operator can still give them up, and `run wait` exits with 3 and says so |

## What it costs

- A holder that loses power counts for a second, until its reports are missed. One that crashes is missed at once.
- On full disks, a run with such a train needs `recover --give-up` before it can be fetched or deleted.
- While a builder's verdicts are held, it reports their whole span as held, which can delay the verdicts of a later run's lost trains.

## How it is checked

One simulated hall in twenty ends with a round in which storage stays below the floor for three patiences. A judge fails any train that is lost with all its modules in reach, or saved while its constants are not. A bug is planted for each.

An audit had said that the simulator would not notice if a run stopped dropping blanks. It had read only `checker_frames.cpp`. That bug is now planted too, and the check that was already in `hall.cpp` caught it on the second seed.
