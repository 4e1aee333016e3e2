# Copies are paid from the bandwidth that is left

## The problem

On separate machines at 117% load, the hall took 171 copies of 200 trains, and front-ends sent 1.6 times the bytes that were saved.
A copy is due when a train may leave the buffers unsaved. In a lasting overload of storage that is true of every train. Only a buffer full of waiting fragments stopped copies, so they filled the front-ends' links.

Traces of `simulate_full_hall` showed that nine in ten extra attempts were copies, and that copies hardly ever reached storage. So races were left as they are.
One begins only if the leader needs twice as long as a newcomer would, which means early or not at all.

## The rule

Copies are drawn from an allowance (`CopyAllowance`). A train that is saved within half of the buffer's time adds the share of the link that first attempts leave, and a later one adds 4%. The allowance holds one buffer's worth of that share.
So a short slowdown on idle links is insured as before, and a lasting one is not. While nothing at all is being stored, copies are free, as before.

`simulate_full_hall --modules 16 --builders 32 --trains 300`, one seed each. Bytes that front-ends sent for each byte saved; with no extra attempt that is 0.97.

| Storage nodes | W (s) | Load | Links | Before | After |
|---|---|---|---|---|---|
| 11 | 4.1 | 120% | Equal | 1.50 | 1.00 |
| 11 | 0.9 | 120% | Equal | 1.49 | 1.00 |
| 16 | 4.1 | 120% | Varying | 1.15 | 1.01 |
| 16 | 4.1 | 80% | Varying | 1.07 | 1.06 |

No train was lost in any of these. The times to saved hardly changed, since the simulated storage links were the limit either way.

With 56 modules, 112 builders and 40 storage nodes at 120% load, and 400 trains:

| Links | Before | After |
|---|---|---|
| 2.2 Gbit/s, equal | 1.18 | 0.99 |
| 10 Gbit/s, varying | 1.20, and 3 trains lost | 1.00, and none lost |

In the second, p99 to saved rose from 7.4 W to 8.7 W. The storage nodes' shares were less even in that run.

**The price:** a builder that dies deep in an overload takes with it the trains that have left the buffers. In the first table's second row, with a builder killed at train 200, one train was lost. Before, one was partial.

## What failed

| Try | First row | Why |
|---|---|---|
| Count what is owed, against a limit that follows the measured load | 1.33 | The limit is noisy. Each dip forgave the debt |
| Pay when the copy's claim arrives | 1.21 | Ten offers go out in one tick, before any claim |

Not tried: a second attempt that reuses the pieces which storage has.
