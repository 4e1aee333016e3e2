# Trains that joined frames of different triggers

A model that had not written the code found this by testing release 0.3.1.

## How it showed

With one module's IDs steadily off by less than `buffer_s`, every train was "complete" and held two triggers. At 100 Hz nothing warned. A module that was off by more was stored
after its front-end paused. One wrong ID just after a pause was stored, and ended the run.

## Cause

Each front-end believed any ID that the clock could explain. Only the coordinator compared modules, by arrival times, and it only warned.

## Fix

`IdCheck` holds a train until its ID is the one that the module's counter makes due, or the next train confirms it. Control nodes rule on each unbroken stretch of IDs, in their answers to reports.
A module is refuted only on two witnesses: the same frame numbers have other IDs, and they arrive at the same time. Or its IDs alone have leapt, and its arrivals with them.

| Witness alone | Would refute |
|---|---|
| Arrival times | A module that is held up, or whose front-end has a wrong clock. An earlier attempt lost good trains that way, also at 1 to 2 kHz and after restarts |
| Frame counters | Modules or emulators that were started at different times |

The first version believed a stretch of two or three wrong IDs that ended before its ruling. The seeded test found that. Such a stretch is now void once the IDs are back where they were.

## Tests

`tests/system/test_udp_right_frames.py`, and `tests/unit/frontend/right_frames_test.cpp`, whose random faults passed 20,000 seeds once. 2,000 are run.

## Cost

After a start, jump or pause, trains wait for a ruling, for a quarter of `buffer_s` at most. A train that lacks a refuted module waits three fifths of `buffer_s` for it.

Where only arrival times show a small offset, as with a plugin, a start is refused. A front-end's clock that is off by as much has the same effect there.
[id-offsets-unwatched.md](bugs/train-ids/id-offsets-unwatched.md) has the offsets that this fix missed.
