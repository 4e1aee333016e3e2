# Lag on separate machines

## The questions, written before the machines were borrowed

[Timeouts that follow TCP's round trips](lag.md) were shown to work only in the simulator, whose queues I modelled on a guess.

1. On real loaded links, do they end the false parkings and extra attempts? The old program (b4e016ee) and the new (f80a1b7c) run in turn on the same machines, at 80% of what plain TCP carries there.
2. Does a builder's intake halve while it sends as much, which would make the floor 2 W?

One machine has no links, so it can answer neither. The hall has 16 modules in place of 56, with the same shares of builders and storage nodes, so each link has about the same load.
If the old program parks no sound node's pieces at this size, the first question is not answered.

## What was run

**This was not full size:** 16 front-ends, 32 builders, 16 storage nodes, 3 control nodes and a client, each on a cloud VM of 2 cores. It cost 47 core-hours.
Their links are tunnels that use their own cores. **Speeds vary between runs, and processors by up to a factor of 2.**
`bench/hosts` ran both programs as release builds, with synthetic frames, `buffer_s = 4` and no faults. The programs differ in more than their timeouts, so no gain below belongs to the lag alone.

Plain TCP in the hall's pattern carried 8.98 GB/s of input over 40 s at the start, and 9.08 after the fourth run. **Its round trips took 45 ms at the median and 146 ms at worst**, where those at full size took 0.2 and 0.8 s. So the queues were much shorter.

**W** is 0.80 s, and for bright frames 1.45 s by calculation. A run's limit is W plus its 40 s of beam. The load was 80%: 7.16 GB/s, or 3.99 with bright frames. Each column is one run, in the order in which they ran.

| | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New, bright |
|---|---|---|---|---|---|---|
| Complete trains | All 388, falling behind | All 388 | All 388 | All 388 | All 388 | All 216 |
| Until the last verdict; sealed (s) | 43.6; 52.7 | 42.7; 43.6 | 43.1; 62.0 | 42.1; 43.5 | 43.3; 50.9 | 44.7; 45.8 |
| The limit (s) | 40.7 | 40.7 | 40.7 | 40.7 | 40.7 | 41.3 |
| Last trigger to fetchable; sealed (s) | 12.8; 12.8 | **3.6; 3.7** | 22.0; 22.1 | **3.5; 3.6** | 10.9; 11.0 | 5.9; 5.9 |
| Trigger to saved: typical; p99; slowest (W) | 3.3; 7.3; 8.1 | 3.4; **6.7**; 7.7 | 5.0; 9.0; 9.6 | 3.4; **6.2**; 6.6 | 4.9; 11.2; 14.5 | 2.9; 4.8; 5.6 |
| Extra attempts | 47 | **4** | 52 | **3** | 73 | 13 |
| Parkings | 78 | **45** | 247 | **41** | 203 | 24 |
| Of those, because a node "was silent" | Not counted | Not counted | Not counted | 0 | **2** | 0 |
| Bytes that front-ends sent, for each one saved | 1.02 | 1.01 | 1.02 | 1.00 | 1.02 | 1.02 |
| Moved or rebuilt by storage (GB) | 0.65 | 0.37 | 1.19 | 0.32 | 3.42 | 0.19 |
| A dark run of 10 trains: saved; usable, after its last trigger (s) | 2.8; 8.9 | 3.0; 7.3 | 2.4; 7.0 | 2.6; 6.8 | 3.8; 7.3 | 3.3; 7.1 |
| Median `lag_s` at 90% of the beam: front-ends; builders; storage | | 0.18; 0.09; 0.05 | | 0.21; 0.09; 0.05 | | 0.23; 0.09; 0.06 |
| Pixels of every twentieth train | Right | Right | Right | Right | Right | Right |

No node's lag passed 0.26 s in those samples. For the last three runs, the tool was changed to keep every train's trace, and the causes were counted in those.

### Phases

Seconds for one train: half, 90%, last.

| | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New, bright |
|---|---|---|---|---|---|---|
| Until its builder began | 0.04, 0.10, 0.58 | 0.05, 0.11, 0.24 | 0.05, 0.13, 0.21 | 0.05, 0.11, 0.22 | 0.04, 0.12, 0.35 | 0.05, 0.11, 1.29 |
| Entering the builder | 1.7, 2.8, 4.6 | 1.7, 2.7, 5.1 | 1.8, 2.7, 4.5 | 2.2, 3.2, 5.2 | 2.6, 5.9, 11.4 | 3.1, 4.6, 5.7 |
| Then, until on storage | 0.8, 1.8, 4.5 | 0.7, 1.5, 3.1 | 2.1, 3.1, 5.1 | 0.4, 1.1, 2.5 | 0.7, 2.2, 4.4 | 0.8, 2.3, 4.5 |
| The verdict | 0.00, 0.05, 0.16 | 0.00, 0.04, 0.13 | 0.00, 0.03, 0.10 | 0.00, 0.05, 0.15 | 0.00, 0.03, 0.12 | 0.00, 0.05, 0.14 |

Seconds from the first trigger until half, 90% and all of the nodes had moved their last frames:

| | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New, bright |
|---|---|---|---|---|---|---|
| Front-ends | 42.9, 43.0, 43.0 | 41.6, 41.8, 42.6 | 41.1, 41.1, 41.5 | 41.0, 41.4, 41.4 | 41.5, 41.8, 42.1 | 43.6, 44.2, 44.2 |
| Builders | 40.4, 43.0, 43.5 | 40.2, 42.4, 42.6 | 41.3, 42.8, 43.0 | 38.9, 41.8, 42.1 | 41.6, 43.2, 43.3 | 39.6, 43.1, 44.6 |
| Storage | 52.7, 52.9, 52.9 | 43.5, 43.8, 43.8 | 62.0, 62.2, 62.3 | 43.5, 43.7, 43.8 | 50.9, 51.1, 51.1 | 45.6, 45.7, 46.0 |

### What the machines did

Means for one node over 90% of the beam, as the range of all six runs. Computing and waiting are in cores of 2, and leave out the tunnels. How long each link was idle was not measured.

| | Computing | Waiting for a core | Disk busy | Gbit/s in; out |
|---|---|---|---|---|
| Front-end | 0.30 to 0.39 | 0.14 to 0.23 | | 0; 1.5 to 1.6 |
| Builder | 0.09 to 0.10 | 0.22 to 0.25 | | 0.8; 1.0 |
| Storage | 0.13 to 0.14 | 0.18 to 0.28 | 10 to 15% | 1.9 to 2.0; 0 |
| Control | 0.07 to 0.09 | 0.02 to 0.04 | | |

### Why the last were last

These are the hall's own diagnoses. In four runs, two of them new, it named slow disks from 36 s on: storage-4 three times, storage-10 twice and storage-6 once.
In Old 2 it named a shortage of CPU on builders and storage-12, and storage-9's link. In Old 3, frontend-15 was short of CPU for 20 s, which made the slowest trains. In New 2 it noted no delay.
The old program's sealing waited for storage nodes that were still copying or rebuilding pieces.

### A builder's two directions

Plain TCP brought a train of 16 pieces into one builder, alone (`fan-in`) and while it sent 16 (`both-ways`). These are medians of four trains, in seconds.

| Machine | In, alone | In, while it sends | Out, meanwhile | Intake takes longer by |
|---|---|---|---|---|
| 1 | 0.82 | 1.12 | 1.38 | 1.4 |
| 2 | 0.80 | 1.34 | 1.31 | 1.7 |
| 3 | 0.74 | 1.24 | 1.10 | 1.7 |

## The answers

1. **For parkings, the question is not answered.** At full size, builders took sound nodes for silent. Here the old program did so twice in the run whose causes were counted, so the fault was hardly there to end.
   Its other parkings were of nodes that "lagged behind the others", as were all that were counted of the new program's. Those fell from 78 to 247 a run to 41 to 45, but nothing shows which of them were needless.
   **Extra attempts did fall, from 47 to 73 a run to 3 or 4.** In Old 3, 67 of the 73 had no cause in their trace. In the two such traces that I read, other builders began within 0.1 s of the first, and left again as quickly. New 2 had one without a cause.
2. **A builder's intake falls to 60 to 73%, not to half.** That makes the floor 1.4 to 1.7 W on these machines, and a real builder sends a quarter more, for parity. A typical train of the new program entered in 2.1 to 2.7 W, so sending explains only part of that.

The new program's p99 is 4.8 to 6.7 W, where the aim is 1.5 to 2. A dark run is usable after 5 to 9 W, where the aim is 2, and is hardly quicker than before.
Only links whose round trips pass 0.3 s can settle the first question. So far, only the full hall has had those.
