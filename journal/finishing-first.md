# A builder finishes its trains before it takes more

## The problem

One builder with the default memory, at 1.3 times the small trains that its loop can handle, saved 5% of its capacity. With less memory it saved more.
Its quote counted only the trains that were coming in, so only memory stopped the intake. Storage grants a port's worth of pieces each time that the builder's loop comes round.
New trains made the rounds long, so little was stored, and the line of unstored trains made every step dearer.

The same memory is what rides out a stall of storage or a burst of bright frames. A plain limit on the line would give that up.
The builder therefore has to know whether it or storage is the limit. It goes by how often its own ticks are late (`IntakeBrake`).

## Options

`tests/work` with one builder, 6 modules of 32 x 64 at 600 Hz, the default memory, and half of the processor that this needs. One seed each.

| Rule while the loop is busy | Saved, of capacity | Open trains | Partial |
|---|---|---|---|
| None | 29% | 1,857 | 1 |
| Grant no fragments while the line is longer than before | 65% | 627 | 58 |
| Quote the line's growth as backlog, while over 85% of the time is busy | 57% | 614 | 0 |
| **The same from 80% busy, until under 50%** | **81%** | 159 | 0 |

Held grants leave claimed front-ends with nothing to send, so they seem silent. The quote stops trains before they are claimed, and the front-ends' queue of two bunches then covers the whole builder.

With a single threshold the brake gave the loop a short rest, which released it, and each release made the longer line the new normal.

Only growth counts, and a quarter of the places that stored trains leave. After a stall the line is long and the loop is busy draining it, and counting all of it would shed the beam meanwhile.
Lines of up to 64 trains never count, so halls with large trains are not touched.

## Where it stands

The same model, by the role whose processors are the limit:

| Load | Builder | Storage | Front-ends | All three |
|---|---|---|---|---|
| 1.3 | 87% | 91% | **78%** | **73%** |
| 2 | 81% | 88% | **66%** | **61%** |
| 4 | **74%** | 93% | **30%** | **32%** |

In each case but one, all trains from 5 s after the overload were saved within 0.5 s. With the builder at four times, single trains took up to 1.9 s until 5.4 s after. The cause was not found.

Real processes, built with -O1, on a crowded machine, one run each: a builder on one core, with 18 modules, could do about 1,000 trains a second. At 2,500 Hz it had saved 122 a second in 1.8 GB. At 2,000 Hz it now saves 711 in 0.35 GB.

The aim of 80% is missed where front-ends are the limit. A train that is shed still costs them its readout and its bookkeeping, and no rule of the builder's changes that.

An overload of storage loses no train while the builders have memory. The price is that verdicts stay late until the backlog is stored, which can be far longer than 5 s. Shedding earlier would give up trains that can be saved.
