# The instrument on separate machines

Release 0.4.0 never ran on separate machines, and the storage format and the catalog have been replaced since.
One machine cannot answer these two questions, because its nodes share a page cache, and it carries a fraction of the instrument's rate.

1. Does anything that was confirmed go missing in power cuts, of two storage nodes at once and of the whole hall?
   The default aim is "any two machines" from ten storage machines on, so this needs 14 small machines: ten for storage, three for the other nodes, and a client.
2. Do 56 true-size modules hold 25.8 GB/s for a minute, while two storage machines are lost for good and a builder and a control node die?
   If plain TCP carries less on the same machines, the aim is 90% of it. What do bright frames, the peer and 18 JUNGFRAU modules reach there?
   This needs a machine for each node, about 230 of them. Its scripts are first tried on the small machines.

Nothing that was confirmed went missing. **The rate was missed: with default settings, 56 modules lost trains at every rate tried, down to 10.3 GB/s.**
With `buffer_s = 4` they held 17.1 GB/s through all four faults, in one run. Plain TCP carried 18.8 to 22.6 GB/s.

The machines were cloud VMs (AMD EPYC, 4 GiB a core) with an MTU of 60,000 and a round trip of about 2 ms when idle.
Their links are tunnels that use the VMs' own cores. Speeds vary between runs, and processors by up to a factor of 2. Each row below is one trial.

## Power cuts

These ran 782ac7e7 with 8 modules of 128 × 128, 6 builders, 10 storage nodes, 3 control nodes and 3 device servers. The input was 84 or 52 MB/s, and plain TCP carried 1.0 GB/s.
A cut kills every program without closing its connections, and drops what was not fsynced. Programs were started again after 1 to 14 s.

The client kept its power. It started runs of 20 s back to back, followed their ledgers, sent a source's array for each train, and wrote one setting after another.
Afterwards it compared every verdict that it had heard with the final ledger, and fetched every run. It checked every pixel, every array that had been called stored, and every setting that had been confirmed.

| Series | Cuts of two storage machines | Cuts of the whole hall | Runs | Complete; partial; lost | Pixels | Source's trains | Settings | Missing, wrong or changed |
|---|---|---|---|---|---|---|---|---|
| 32 frames at 10 Hz. After the last cut two storage machines stay off | 5 | 5 | 9 | 1,388; 6; 112 | 5.8 × 10⁹ | 1,496 | 1,628 | 0 |
| 1 frame at 200 Hz, with cuts at random times | 5 | 3 | 10 | 30,251; 64; 1,149 | 4.0 × 10⁹ | 31,454 | 1,906 | 0 |
| 10 Hz. Each cut also empties the same two storage folders, and one a control node's too | 0 | 4 | 6 | 684; 12; 177 | 2.9 × 10⁹ | 863 | 395 | 0 |

In the first series, one cut of the hall came 3 s after a restart, before a new run had begun, and one came while two storage machines were off.

The cuts of two storage machines cost no train. Every partial or lost train was triggered from a second before a cut of the whole hall to 5 s after its restart.
`verify` passed at once for 24 runs. The first dark run still lacked its full redundancy 36 s after the hall came back without two machines, and passed when it was next asked.

For 112 trains, the reason names an overload. They were triggered while the hall was starting again, so that reason misleads (known issue 2.51).

These cuts are milder than the worst real ones. Direct writes stay, any fsync saves all creates and renames, and no 4 KiB block is half written.

## 56 modules

Each of 56 front-ends, 112 builders, 56 storage nodes and 3 control nodes had a machine of 4 cores. `bench/hosts` ran the steps `pattern` and `trainline`.
The hosts were short of processors: during runs, the median machine lost 0.2 to 0.6 cores to its host, and the worst 1.7 to 2.4.

| Set | Code | Plain TCP (GB/s of input) | One train into one builder by plain TCP |
|---|---|---|---|
| 1 | 782ac7e7 | 21.8 and 21.5 | 4.6 s, or 1.8 Gbit/s |
| 2 | 6b53a342 with 61e208b0 | 18.8 at first, and 22.6 before the last row below | Not timed |

With *faults*, two storage machines were destroyed 15 s into the run (`--doomed`), a builder was killed at 28 s, and etcd's leader at about 40 s.

| Set | Input (GB/s) | `buffer_s` | Run | Complete | p50; p99; slowest (s) | Extra attempts | CPU-s per GB | Sealed after (s) |
|---|---|---|---|---|---|---|---|---|
| 1 | 19.6 | 2 | 20 s, no fault. Two control nodes stood still | **114 of 152** | 6.5; 14.6; 20.6 | 40 | 1.91 | 12 |
| 1 | 12.9 | 2 | Given up before it began, as all three stood still | | | | | |
| 2 | 12.9 | 2 | 60 s, faults | **295 of 300** | 4.6; 6.9; 7.0 | 8 | 1.70 | 30 |
| 2 | 10.3 | 2 | 60 s, faults | **232 of 240** | 4.2; 6.6; 8.9 | 10 | 1.83 | 33 |
| 2 | 17.1 | 4 | 60 s, faults, 110 builders | 396 of 396 | 9.3; 13.4; 14.9 | 343 | 2.14 | 35 |

No train was partial, and each lost one is in the ledger as an overflow of a front-end's buffer. In set 2 `verify` passed without the two machines, and every tenth train's pixels were compared and right.
The last row is 75% to 91% of plain TCP. **It was not flat**: its median grew by 2.3 s, so it does not show that the hall could go on at that rate. 25.8 GB/s was not tried, since plain TCP did not carry it.
A dark run of ten trains took 49 to 91 s to finish.

### Control nodes stood still

Two control nodes of the first trial, and all three of the second, used a whole core each and answered nothing. Their stacks were in `Protection::losses_survived`.
To answer `status`, it counts how many losses a sealed range's copies survive, up to eight, and it tried every set of nodes. With 56 copies those are 1.4 billion.
The rehearsal had 56 modules but only 13 storage nodes, so it missed this. A tiny hall of 56 storage nodes on one machine runs the same code.

Now the holders of a piece get equal shares of it. No loss destroys more than its shares, which bounds the search, and a piece with more copies than there are losses drops out at once. The answer is still exact.

| One count, for a piece with so many copies | 18 | 32 | 40 | 56 |
|---|---|---|---|---|
| Every set | 1.4 ms | 0.23 s | 0.79 s | 12.7 s |
| By shares | Under 0.02 ms | The same | The same | The same |

The search remains exponential at worst. Of random layouts with two copies of every piece, on up to 128 nodes, the slowest took 53 ms, and with three copies 0.3 s. With a tenth of the pieces doubled it took 0.2 ms.

### The limit is the time to enter a builder

I expected a lower rate to end the losses, and 10.3 GB/s lost more than 12.9. Three of its eight losses came before the first fault, and the untimed runs before these two lost 1 and 3 of 56 trains.

The traced trains needed 3 to 4 s to enter a builder, whose link is the limit at any rate. Builders take the modules in one order, so the last front-ends hold each fragment for nearly all that time.
The buffer holds 2 s of raw frames, or under 5 s of packed ones. In set 2 `status` named only front-ends 48 and 52 as shedding: the last two of the modules that get most light, and so pack least.
The default buffer is thus too short for 56 modules on links of about 2 Gbit/s (known issue 2.50). On 10 GbE the wire needs 0.85 s, and that was not tried.

Starting each train at another module would about halve the longest average wait at a front-end. It was not tried. The common order is what keeps builders from meeting at one front-end.

### The default buffer now grows with the train

The configuration does not know the links' speed, but on any link the time to enter a builder is in proportion to the train's bytes.

| Option | Result |
|---|---|
| 4 s for all | Not built. It doubles every front-end's memory, and the time that trains wait for a silent module |
| Grow with the measured time | Not built. Memory is reserved at the start, and builders and control nodes time their waits by the same figure |
| **1.5 s for each GB of a train, in whole seconds, and at least 2** | Chosen. The factor is fitted to the one run above that lost nothing |

Up to 28 true-size modules keep 2 s, or 0.92 GB in each front-end at 10 Hz. 56 get 4 s, or 1.85 GB. Growth ends at 4 GB, so 128 get 8 s.
Nothing was measured again, and bright frames may need more. Elsewhere in this entry, the default buffer means 2 s.

### Bright frames, the peer and a JUNGFRAU

These ran on set 2 with 108 builders, 56 storage nodes, the default buffer and no fault. Only the last row had its pixels checked, for every tenth train.

| Case | Plain TCP (GB/s) | Input (GB/s) | Length (s) | Complete | p50; p99 (s) | Flat | Extra attempts | CPU-s per GB |
|---|---|---|---|---|---|---|---|---|
| 56 modules, bright frames | 20.4 | 9.0 | 20 | **25 of 70** | 7.6; 14.6 | No | 45 | |
| 56 modules, the peer | 18.8 to 22.6 | 10.3 | 20 | 9 of 80, and 50 partial | 3.7; 13.5 | | | |
| 18 JUNGFRAU modules at 500 Hz | 9.2 | 9.4 | 10 | 5,000 of 5,000 | 3.5; 5.3 | **No** | 1,593 | 4.77 |
| The same at 250 Hz | 9.2 | 4.7 | 10 | 2,500 of 2,500 | 0.34; 0.71 | Yes | 1 | 3.38 |

Bright frames need nearly twice as long to enter a builder, and the buffer holds half as many. No lossless rate was found for them or for the peer; lower ones were not tried.
Plain TCP's figure for bright frames is from 6 s, and is doubtful: it is as high as for ordinary frames, with 1.9 times the bytes.

The JUNGFRAU was the synthetic one, with one image of 512 × 1024 in each train and no UDP. Its highest steady rate here lies between 250 and 500 Hz, where the target is 2 kHz.
Plain TCP sent 16 images at a time, so that round trips did not limit it.
