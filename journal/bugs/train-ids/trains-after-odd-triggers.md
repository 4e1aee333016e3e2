# Whole trains lost after a late or absent trigger

A model that had not written the code found both faults, by sending the same streams to release 0.3.1 and to the fixes in [whole-trains-lost.md](../builders/whole-trains-lost.md) and
[the map of times](../../triggers.md). No release had them.

## How they showed

Trains of which every packet had come were lost as "not read out":

- At 1 Hz and below, the train after a trigger that was left out. So was one of several single shots at 10 Hz.
- The first train after a trigger that was over 10 ms late, mostly while the control nodes were down.

## Causes

A pause was announced sooner than before, but still ended only with a new time or two further trains. A train that comes on the old beat brings neither, and did not outlast the wait.

A train that waited for its new time had only the room that fragments left. Saved fragments fill that room while no verdicts come. Nothing kept a later train from being placed first, either.

## Fixes

One train on the old beat ends a pause in which the IDs have counted on, also if the detector then falls silent again. A train waits for its time only while there is room, and later trains wait behind it.

## Tests

`tests/system/test_udp_odd_triggers.py`. Both fail without the fixes.

## Cost

With a full buffer, a late train keeps the time of the old beat. Below 2 Hz and without timestamps, so may the first trains after a pause, if they are within 0.5 s of it.
