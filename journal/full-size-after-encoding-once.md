# The main job at full size, after encoding once

## The questions, written before the machines were borrowed

Since [the table of 0.6.0](full-size-0.6.0.md), the buffer is sized in bytes, modules are dealt by turns, copies are paid from an allowance, front-ends encode, and builders load no constants. Each was tried only in the simulator or on one machine. One machine carries under a third of the rate and has no links, and its scale model disagrees with separate machines.

1. Where does the time go now, at about 70% of plain TCP and at the target's rate, and why are the last ones last?
2. Are bright frames still shed while the links are idle?
3. What do two lost storage machines, a builder and a control node cost at 80% load?
4. How long does a dark run need until it is usable?

A link carries the same with 2 to 8 cores, so the rate needs a machine for each of the 227 nodes. They have 4 cores, as for 0.6.0, so that the tables can be compared.
