# The interface for sources

## The problem

A source was asked for a train that the wall clock named, up to 2 s in the past. No detector works that way: it sends
each frame once, when it has it, with an ID from the facility's timing system. The class that asked also decided which
trains to skip, so none of its rules could be tested without a whole simulated hall.

## What a slot is

| A slot holds | For | Against |
|---|---|---|
| A whole raw train, inside the buffer | It is what there was | Packing then reads 46 MB back from memory, and the buffer cannot count bytes until it has. The source's thread would also have to evict fragments, or a slot would have to stand empty for it |
| A few MB, packed by another thread | The source's thread does nothing but receive | Two wake-ups a slot, and the frames have left that core's cache |
| **128 KB, packed inside `commit`** | The frame is in the L2 cache. It takes about 12 µs, in which a 10 Gbit/s link brings 15 KB, so a socket buffer covers it | The source's thread pays for packing: 0.04 of a core at a module's rate |

Only the third was built. The first two were ruled out on paper, from the cost of reading the offsets from memory in
[packing.md](packing.md): frames from memory would add as much again.

The buffer decides whether to keep a fragment only once it is whole, on the front-end's own thread. So the buffer needs no
lock, and a source never learns that it is full. The price is the memory for one more fragment.

## What hardware needs that the synthetic source does not

These are in `PackingIntake` and `Digitizer`, and `tests/sim/frontend_script_test.cpp` plays each with a source that knows
nothing of runs.

- Frames in any order, twice, or mixed with those of the next train. Early frames wait in their slots.
- Trains that are never finished. The oldest is given up when a fifth begins or the slots run out.
- Trains that come before word of their run. Hardware cannot be asked again, so whole trains outside any run are kept
  for `buffer_s`, in the room that fragments leave. For this, the run's number had to leave the checksum.
- An ID far in the future. Hardware delivers in order, so a delivery means that earlier trains are missed. One wild ID would
  have marked the rest of the run as missed.
- The live view between runs, which read the source directly. It now takes the first records of an ordinary delivery.

## Wrong guesses

- I first had the intake look up a train's run at its first frame. A front-end that catches up on the catalog may learn of a
  stop and a start in one step, between a source's choice of shutter and that frame. Hence `begin_train`.
- I first let the source say how far it had got at any time. It can then call a train delivered that is still in the queue,
  and the front-end tells a builder that it lacks it. The source is now asked first, and the queue is emptied after.

## Left for real detectors

- Train IDs are still compared with the clock, to find IDs from the future and trains that a silent source has missed.
- A front-end that is cut off from the control nodes while one run ends and the next begins files the new run's trains under the
  old one, and drops them when it catches up. The synthetic and replay sources make those trains again.
- The intake is in the front-end's process. One of its own, filling shared memory, would be another `Source`.
