# A million answered commands locked out every stop

A model that had not written the code found this on real processes. Scripts with a timeout of 600 s gave a million commands. The server then ignored every command for ten minutes.

## Cause

A command was remembered until 15 s past its deadline, so that no repeat is applied, and a server that remembered a million took no more.

## Fix

A full server forgets the commands that ended first. For each client it keeps the highest ID that it has so forgotten, and ignores any unknown command up to that, so none is applied twice. If no command has ended, a stop is still let in.

## Tests

`FullGate` in `tests/device_sim/commands_test.cpp`.

## Cost, and what was rejected

About 50 more bytes for each remembered command. A client that missed an answer, and asks again a million commands later, gets `unknown`.
Room that is reserved for stops would have left all other commands locked out.
