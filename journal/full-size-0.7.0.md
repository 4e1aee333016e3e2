# The main job at full size: release 0.7.0

## The questions, written before the machines were borrowed

Since [the last table](full-size-after-encoding-once.md), blocks, [timeouts that follow the lag](lag.md), [sealing where pieces lie](sealing-where-pieces-lie.md) and the veto have come in.
[A hall of 16 modules](lag-on-separate-machines.md) could not show whether the false parkings have ended, since only the full hall has round trips of over 0.3 s. One machine has no links.

1. At 80% and 90% of plain TCP, does the hall keep up and lose nothing, with ordinary and bright frames, also while four machines are lost? How long do trains take, in W, and why are the last ones last?
2. How many bytes do front-ends send for each one saved, at 120%?
3. How long do sealing and a dark run take, and the slowest train of five bright seconds?

That needs a machine for each of the 227 nodes, and one for the client. They have 4 cores, as in the earlier tables.
