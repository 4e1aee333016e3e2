# The hall on separate machines

## The question

Every other test shares one kernel, one clock and one page cache. Do the promises hold with real
links, real round trips and real loss of power?

## The model

Two-core cloud VMs (AMD EPYC, 8 GB) with tunnelled links, a round trip of 2 ms or more and an MTU of
60,000. The tunnels use the VMs' own cores, and processors differ by up to a factor of 2 between
VMs. Each figure is from one run.

The hall is scaled by 1/32: fragments of 352 × 64 × 32 at 10 Hz, and every link capped at 310 Mbit/s.
Times are not scaled. Four of the VMs asked for did not start, so it has **36 builders, not 40**, with
16 front-ends, 8 storage and 3 control nodes, each on a machine of its own. The cap has no 256 KiB
queue, so this says nothing about incast.

`bench/remote` ran on a further machine. It judges the ledger, the files and every pixel, and waits
for `verify`. Latency is from the trigger until that client heard the verdict, by clocks that agree
within tens of milliseconds. CPU time leaves out the source, etcd, NATS and the tunnels.

## No faults

| Commit | `port_queue_kib` | Complete | p50 / p99 / max s | CPU-s per GB: builder, front-end, storage, control | Sum |
|---|---|---|---|---|---|
| 9cdf380 | 256 | 200 of 200 | 0.82 / 0.96 / 0.99 | 6.07, 3.08, 2.05, 0.45 | 11.6 |
| 9cdf380 | 1024 | 300 of 300 | 0.67 / 0.80 / 0.81 | 5.42, 2.12, 2.05, 0.45 | 10.0 |
| 56d0827 | 256 | 400 of 400 | 0.79 / **1.04** / 1.09 | 5.12, 3.47, 2.32, 0.58 | 11.5 |
| cdeb869 | 1024 | 400 of 400 | 0.68 / 0.73 / 0.78 | 3.82, 2.12, 1.78, 0.49 | 8.2 |

The last two rows had credentials on, and 12,000 counters making 24,000 updates a second on two more
machines. Their servers' CPU time is not in the sum. Every pixel was right in all four.

The link alone needs 0.60 s for a train. The default window is small for this round trip, and adds
0.1 to 0.15 s to the median. **With it the aim of p99 within 1.0 s was met once and missed once.** I did
not find out what slows the slowest trains of the third row. With 1024 the aim was met both times.

## With grants that fill the wire

The window now [grows with the round trip](credits.md#bytes-on-the-wire). These rows are from another
day's machines, all with default settings and credentials, and with every pixel right. On 47 machines,
builders `k` and `k + 20` share one; their trains are 2 s apart.

| Commit | Machines | Complete | p50 / p99 / max s | CPU-s per GB |
|---|---|---|---|---|
| a1f5e86, with the fixed window | 47 | 200 of 200 | 0.76 / 0.81 / 0.86 | |
| 51219bc, with the fix under "Fetching" | 47 | 300 of 300 | 0.71 / 0.77 / 0.80 | 9.2 |
| 715ab07, with the busy counters, `watch` and `live` | **67** | 400 of 400 | 0.70 / 0.74 / 0.80 | 9.7 |
| The same, with seven faults | 67 | 600 of 600 | 0.70 / 1.28 / 1.48 | |

The median is now near what `port_queue_kib = 1024` gave. The fixed window did not miss the aim on these
machines, so the earlier p99 of 1.04 s was not reproduced. One builder in 40 with a longer round trip
would explain it. The commits differ in more than the window. The 9.7 lacks one builder, which is
missing from one of the two `status` readings.

The faults are in [the plot](time-to-saved.png). The run began later
than I had planned, so two pairs of them overlapped. `watch` saw 6.2 million counts in order, apart
from 1,000 notices such as `gap`, after each of which the check started afresh for that device.

## One fault at a time

Two runs at 9cdf380 with the default queue: 1,650 of 1,650 and 1,250 of 1,250 trains complete, and
3.3 × 10¹⁰ pixels right. Builders were killed and paused in the middle of a train. Cuts lasted 6 s,
and began at no particular point of a train. The aim is 2.5 s.

| Fault | Slowest train, s |
|---|---|
| Builder killed | 1.22 |
| Builder paused for 3 s | 1.62 |
| Builder paused for 30 s | 1.75 |
| Builder cut off both ways | 1.14 |
| Builder cannot send | 0.85 |
| Builder cannot receive | 2.05 |
| Builder cut off from one front-end | 1.16 |
| Builder cut off from one storage node | 0.83 |
| Front-end paused for 1 s | 1.77 |
| etcd's leader cut off | 1.50 |
| etcd's leader killed | 1.18 |
| etcd's leader paused for 4 s | 1.21 |
| etcd's leader's machine replaced by an empty one | 1.13 |
| Storage node killed | 0.88 |
| Storage node paused for 4 s | 1.21 |
| Storage node cut off | 1.21 |
| Storage node loses power, and with it all that was not fsynced | 1.35 |

## Losing a disk

With credentials on, as in all that follows.

| Commit | Fault | Complete | Max s | Beam stored | From the loss until `verify` passes for every run |
|---|---|---|---|---|---|
| d22ad07 | The machine is destroyed; an empty one joins 82 s later | 300 of 300 | 1.21 | 47 s | 134 s |
| 56d0827 | The node is back in 2 s with an empty disk | 150 of 150 | 1.26 | 18 s | 47 s |

After each repair a second node lost its disk, and `fetch` succeeded. The second run's 1.7 × 10⁹
pixels were right. The first run's were not compared: I rewrote the client's configuration under the
judge.

**Repair took about three times as long as the recording did** ([since changed](rebuilding.md)). A node that rebuilds one module
reads all 16 pieces of each train through its own link. The empty node wrote 240 MB in 45 s. Data and
links are scaled alike, so I expect a full-size hall that loses a disk with an hour of beam on it to
lack redundancy for hours; that was not measured. In the first run the surviving nodes rebuilt 0.7 GB,
and the empty node, which joined before the run had closed, another 0.4 GB.

A short outage can cost the same. On one machine with 67 capped network namespaces, a storage node
was cut off for 6 s just as a range closed, and `run wait` returned 55 s after the last trigger. That
fits a rebuild of the range without it; the logs do not show placements. No train was lost.

## Losing power everywhere

At d22ad07 all 63 machines lost power 14 s into a run, and again 3 s after they were restarted, before
the run had closed. It closed by itself 2 s after the second restart. All 137 trains that had been
reported saved were bit-exact, the other 66 IDs were lost with "the hall was down", no verdict
changed, and `verify` passed.

## All of it in one run

At cdeb869, with the default queue, credentials, the busy counters, a `watch` of all of them and a
`live` viewer. In turn: a builder was killed, one paused for 3 s, and one could not receive; a storage
node was cut off; a front-end paused for 1 s; a storage node lost power; etcd's leader was killed, and
the next one paused. After 94 s all 65 machines lost power, and again 2.5 s after they were restarted.

| | |
|---|---|
| Up to the power cut | 938 trains complete and none partial; p50 0.79, p99 1.61, max 1.87 s |
| After it | 55 IDs lost with "the hall was down". The run closed 2 s after the second restart |
| Files | 1.1 × 10¹⁰ pixels right; `verify` passed |
| `watch` | 2.8 million counts, each one more than the last except after a `stale` or `gap`. Of those there were two a device, as there were two power cuts. Its delay was not measured |
| `live` | 938 trains, each once; from the trigger p50 0.69, p99 1.37, max 1.68 s |

## Four times the nodes

64 front-ends, 160 builders, 32 storage and 3 control nodes at d22ad07, with fragments of
352 × 32 × 32 and `port_queue_kib = 1024`. With 63 machines for 259 nodes, front-ends
and builders ran eight to a machine, and **links were not capped**. This tests the node counts, and is no model of
25 GbE.

| Hall | Complete | p50 / p99 / max s | CPU-s per GB: builder, front-end, storage, control | Sum |
|---|---|---|---|---|
| 64/160/32, builders 0 to 7 on one machine, and so on | **180 of 200** | 1.82 / 3.21 / 3.37 | 5.75, 3.72, 3.09, 0.56 | 13.1 |
| 64/160/32, builders dealt out in turn | 200 of 200 | 0.42 / 0.55 / 0.58 | 5.03, 2.80, 3.01, 0.53 | 11.4 |
| The same; a storage machine, then a machine of 8 builders, loses power | 200 of 200 | 0.37 / 0.63 / 0.70 | | |
| 16/40/8, packed in the same way | 200 of 200 | 0.12 / 0.29 / 0.35 | 4.31, 2.09, 2.86, 1.07 | 10.3 |

The larger hall costs 10% more for each GB; without the control nodes, 17%. Every saved pixel was right.

The first row is my mistake, and one that an operator can make. Consecutive builders own consecutive
trains, so one machine took the whole detector's rate for 0.8 s at a time. The hall shed 20 trains as
overload, and 9 of the dark run's 32.

## Four times the nodes, on capped links

A 1/64 model of 25 GbE: fragments of 352 × 32 × 32, default settings, and 390 Mbit/s for each
**machine**. No more than 69 machines could be had, so nodes share machines and their caps. Builders
are eight to a machine, with trains 2 s apart. Front-ends and storage nodes are four to a machine in
the first two rows (at 51219bc), and two or three in the rest (at 715ab07).

| Hall | Complete | p50 / p99 / max s | Extra attempts | CPU-s per GB: builder, front-end, storage, control | Sum |
|---|---|---|---|---|---|
| 16/40/8 | 150 of 150 | 0.34 / 0.37 / 0.37 | 0 | 4.19, 3.12, 2.38, 0.95 | 10.6 |
| 64/160/32 | 200 of 200 | 1.29 / 1.37 / 1.38 | 47 | 5.52, 3.40, 2.86, 0.50 | 12.3 |
| A builder is killed, one paused for 3 s, and a storage node killed | 220 of 220 | 1.23 / 2.26 / 2.92 | 975 | 7.44, 4.82, 5.53, 0.84 | 18.6 |
| No fault; files not read | 150 of 150 | 1.15 / 1.67 / 1.83 | 20 | | |
| A builder is paused for 3 s; files not read | 180 of 180 | 1.22 / 1.71 / 2.64 | 376 | | |

The larger hall costs 16% more for each GB; without the control nodes, 22%. The third row includes
the repair.

This hall has little slack. A train needs 0.95 s of link, and a builder counts as late after
`buffer_s / 2` plus the takeover delay, which is 1.3 s. So healthy builders are
[taken over](takeover.md), and one fault sets off hundreds of extra attempts. Nothing was lost. A real
hall of this size should have a `buffer_s` of 3 or more; that was not tried.

In one more run I gave 144 builders the wrong ports. The 16 that were left, on two machines, saved 56 of
220 trains. The rest were in the ledger as overload, and none was partial.

## Four times the nodes, each on its own machine

On another day 260 machines could be had. The model and the caps are as above, at 8363e33, with credentials.

| Hall | Complete | p50 / p99 / max s | Extra attempts | CPU-s per GB: builder, front-end, storage, control | Sum |
|---|---|---|---|---|---|
| 16/40/8, beside the large hall's idle nodes | 150 of 150 | 0.28 / 0.32 / 0.32 | 0 | 5.31, 4.24, 3.30, 0.82 | 13.7 |
| 64/160/32 | 150 of 150 | 1.27 / 1.53 / 1.59 | 23 | 6.53, 5.46, 3.64, 0.55 | 16.2 |
| A builder is killed and one paused for 3 s, each 0.4 s into its train, and then a storage node is killed | 270 of 270 | 1.26 / 1.64 / 2.23 | 39 | 8.24, 5.89, 7.57, 0.67 | 22.4 |

The larger hall costs 18% more, or 22% without the control nodes. The hundreds of extra attempts after a fault
came of packing the nodes, and not of the hall's size. Every pixel was right. The last run was sealed 16 s after its
last trigger, once the dead node's share had been rebuilt.

## Fetching

A client obeys `port_queue_kib` too. With the default, `fetch` ran at about 30 MB/s over these links;
with 8192 in the client's copy of the file, at 220 to 250 MB/s.

With the growing window, the default gave 25 to 110 MB/s, depending on the machines. The gauge allows only for the
least round trip that it has seen, and most are several times that.

| A client's window | `fetch` of 1.15 GB (MB/s) | Slowest train meanwhile, against 0.9 to 1.2 s |
|---|---|---|
| As a builder's | 109, 87, 91 | 0.9 to 1.1 s |
| `port_queue_kib = 8192` | | 15 s. A storage node's grants to builders wait behind its own data |
| Plus what the link passes in 25 ms | 203, 211, 218 | Rising to 5.7 s in 30 s. Two builders that were killed then each lost a train |
| **The same, but only while no run is open** | As the third | As the first |

The last row was not timed apart. A large fixed window would also have made surveys time out on a slow link. Through
one 1 Gbit/s port with a 256 KB queue, the first and third both gave 117 MB/s; the third dropped 2,300 packets.

The first `fetch` with a growing window of a healthy run failed with "no readable copy". A piece that waited its turn on a slow link
was given up after a few seconds. Patience now counts from when the peer was last heard, and it passes.

## A front-end's pause, on capped links

The manual said that a pause shorter than `buffer_s` costs nothing, which uncapped tests had borne out. On 67
machines at 6fb9c2f, pauses of 1.0, 1.5, 1.7, 1.8 and 1.9 s made 0, 3, 6, 8 and 9 trains partial, each without
only that module. The manual was corrected, and the system was not. The likely cause is that all waiting
builders pull at once and share the front-end's link, so no slot is freed for some time. Serving the oldest
train first should drain the buffer faster than it fills, and has not been tried.

## The whole hall at full size

Everything above is about 0.1.0 on scale models. These runs had 738 MB trains on 78 machines, after packing, large grants and promised
finish times had gone in. Later figures are in [measurements.md](measurements.md#the-hall-on-separate-machines). All 200 trains were
complete in each of these runs, at 7.38 GB/s.

| Set of machines | Code | p50; p99 (s) | CPU-s per GB | What we learnt |
|---|---|---|---|---|
| 1 | The first that had all three | 1.40; 3.18 | 1.58 | It also held 9.6 GB/s. A dark run took a minute |
| 2 | cc065dc: parity made as pieces grow | 1.63; 3.39 | 1.85 | A profile showed page faults as up to half of a builder's CPU, and 6 s on a storage node's loop, which then looked silent |
| 3 | 21abcbc: credit shared among active senders | 1.68; 4.39 | 1.73 | Plain TCP carried only 3.3 to 5.2 GB/s there just afterwards, and some machines lost half their CPU to their hosts |
| 4 | f77ad74: memory readied ahead on hosts of one node | 1.66; 2.98 | 1.39 | Two front-ends had lost 75 s of CPU to their hosts. Every train needs every front-end |
| 4, with those machines as builders | The same | 1.08; 1.96 | 1.27 | The slowest trains now waited a second for storage. 10.3 GB/s was lossless too, but not flat |

The sets differ too much for these rows to give any one change's gain. I first blamed the spread on the protocol, and should have measured
plain TCP and stolen CPU time beside every run from the start.

**What limits it.** A train needs all 16 front-ends and 17 of 18 storage nodes, so its time is that of the slowest of 33 flows. A slow builder
is routed around; a somewhat slow storage node is not, because parking waits for twice the builder's last storing time, and that grows along
with the delay. Second copies then start, and add load. Whether that, or the neighbours on the hosts, made one of three final runs so slow
is not known. The thing to try next is to give the slowest node's piece to the idle node.

Parity also goes nearly all to the first idle node, and that node takes a failed one's pieces as well. With 8 GB disks it filled: one run
of 28 s could not be sealed until there was room, and one of 20 s ended early. A power cut of the same four nodes at f77ad74 had held every
train within 2.73 s.

The final runs of 0.2.0, of 20 s each on set 4, had p50, p99 and slowest of 1.15, 2.19, 2.76; 2.74, 5.67, 6.03; and 1.04, 1.65, 2.11 s. Only the last was flat.
Between them 0.1.0, with a quarter of the frames, completed 109, 138 and 117 of 200 trains. Pausing and then cutting off a builder, a control node and a
storage node kept every train within 2.90 s; cutting their power gave 7.83 s, and sealing took 39 and 73 s.

## With a shared placement table

The question was whether [the table](placement.md) makes a slow storage node cheap on real links. This time the 78 machines were used as they came.
The figures are [below](#the-runs-up-to-3fb71ab); this is what lies behind them.

**One slow node is cheap.** With a link at 1.2 Gbit/s the node rested, and wrote 0.6 GB where the others wrote 15. Sealing moved 0.3 s of its share, and 0.5 s after
the slow disk. 0.2.0 had moved 18.7 s of it when I stopped waiting. The only bump is in the 3 s before the node is named.

**On cloud machines one slow node is often two.** Both bad runs at 4bbb061 had a second slow node that nobody had slowed. In the disk run pieces waited 0.5 s for storage-13
and 0.07 s for the others; the same machine was named in the run with no fault. With 18 nodes and 17 pieces only one can rest for free, so the second kept a
part, and the slowest train of each 3 s stayed between 2 and 3.5 s for most of the link run. That led to e1e9dcb (rest both, if the others can take a second parity row) and
3fb71ab (a node that carries a part can recover, and the cause no longer flips between link and disk). The repeats were good, but had no second slow node, so
**they do not show what those commits gain**.

**A dead node became dearer than in 0.2.0.** All three runs at 3fb71ab with a storage node down had trains over 3 s. For the third I sampled each node's
`written_bytes` from `status`, about once a second:

| MB/s written | storage-4 | storage-2 | storage-10 | The other 15 |
|---|---|---|---|---|
| Before storage-4 is killed | 190 | 130 to 230 | 190 to 200 | About 200 |
| For some 22 s, from 4 s after it | 0 | About 155 while it is called slow | **290 to 370** | About 200 |

storage-2 was called slow 2.5 s after the death, at 78% of the others' speed. Then all the surplus went to one node, which cannot take two pieces of every train on these links. Its queue
grew for 20 s, and set off 129 extra attempts. It was not called slow until 26 s after the death, at 93% of the others' speed. Builders parked
few pieces. 0.2.0, in the next run with the same fault, had 4 extra attempts and no train over 1.82 s. I read this from the rates, and did not see the table itself.

**Wrong guesses.**

- I first blamed the power cut's slow trains on the small disks that drop unsynced writes, and then on the coordinator's restart, since the slowest train of each 3 s rose
  before the storage node failed. Those windows go by trigger time, and the trains in them were still being stored when it failed. Killing only the storage node settled it.
- I expected 2% loss to slow a node. It was the best run of its commit. The loss hit only what the node sends, which is acknowledgements and grants. Loss of what it receives was not tried.
- Extra attempts are the growth of the builders' counters, so a run in which a builder restarts undercounts them; one gave −2. The manual leaves them out of those rows.
- `bench/hosts --logs` kept only the nodes' standard output, which is empty, so the first two runs have no coordinator's log. It now keeps `node.log` too.

**The highest rate** is no gain of the table. 0.2.0 also held 10.3 GB/s on these machines, with 3 extra attempts, and was not tried higher.

**Dark runs look like limping.** In each of the three logs that I read, the first seconds of the dark run had between 4 and 10 healthy nodes logged as unable to take their share.

**Not run:** 0.2.0 with the slow disk, with the loss, or for 75 s with no fault; three runs of any row; and a fault in the hall of 64 modules.

That hall is quicker than at 8363e33 (p50 0.80 s against 1.27, on other machines), with 3 extra attempts in 320 trains against 23 in 150. The 3 are not explained. That run had 369 TCP timeouts, where the small
hall had 1, and `status` once found a builder unresponsive. Its CPU per GB is only 3% above the small hall's because the control nodes' share falls from 2.34 to 0.90.
Front-ends rise from 1.99 to 3.33, storage from 2.81 to 3.14, and builders from 3.23 to 3.31.

## The runs up to 3fb71ab

Each row is one run on 78 machines, all within 40 minutes. The placement of data changed between runs, so each row names its commit: 4bbb061 is the oldest, then e1e9dcb, then 3fb71ab.
An *extra attempt* is a second builder taking a train that was late. Pixels were checked only in the rows marked ✓, and all were right.

### The hall's rate

Plain TCP, in the hall's pattern but with no processing and no disk, carried 11.9 GB/s of input, and 11.8 some 20 minutes later.
On other sets of machines it carried from 3.3 to 11.5 GB/s.

No fault was injected in these runs. All were *flat*: the median time to saved grew by at most 0.25 s from the run's second quarter to its last.

| Code | Input (GB/s) | Length (s) | Complete | p50; p99; slowest (s) | Extra attempts | CPU |
|---|---|---|---|---|---|---|
| 4bbb061 ✓ | 7.38 | 75 | 750 of 750 | 1.13; 2.74; 3.94 | 5 | 1.26 |
| e1e9dcb | 8.86 | 25 | 300 of 300 | 1.06; 1.85; 1.98 | 0 | 1.21 |
| e1e9dcb | 10.3 | 25 | 350 of 350 | 1.10; 1.67; 2.21 | 3 | 1.21 |
| 3fb71ab | **11.1** | 60 | 900 of 900 | 1.07; 1.66; 2.23 | 2 | 1.17 |
| Version 0.2.0 | 10.3 | 25 | 350 of 350 | 0.97; 1.47; 3.26 | 3 | 1.16 |

11.1 GB/s is 94% of what plain TCP carried; higher rates were not tried. The CPU of that run was 0.65 on builders, 0.28 on front-ends, 0.20 on storage and 0.04 on control.
Front-ends buffer 2 s at any rate, so the faster runs had more memory. **The p99 misses the aim of 1.5 s.** Without a fault, version 0.2.0 was as quick on these machines.

### A slow storage node

These runs last 75 s at 7.38 GB/s, and all 750 trains were complete in each. The fault hit a node that held a module. It began 3 s into the run,
or 8 s before it in the first disk row, and lasted until the run was sealed. A node's share needs 1.6 Gbit/s and 190 MiB/s.

| Fault | Code | p50; p99; slowest (s) | Extra attempts | Sealed, after the last trigger (s) | What `status` named |
|---|---|---|---|---|---|
| Link at 1.2 Gbit/s | 4bbb061 ✓ | 1.48; 3.47; 4.36 | 19 | 1.9 | The link, 2.8 s after the fault, and another node's link |
| | e1e9dcb | 1.02; 1.70; 2.40 | 1 | 1.3 | Only the link, after 2.9 s |
| | Version 0.2.0 | 1.84; 6.02; 8.54, and growing | 232 | Not within 25 | 18 builders, and no storage node |
| Disk at 140 MiB/s | 4bbb061 ✓ | 1.25; 2.93; 4.42 | 12 | 1.4 | The node's disk and its link by turns, and another node's link |
| | 3fb71ab | 0.99; 1.65; 2.41 | 0 | 1.2 | Only the disk, after 2.2 s |
| 2% of the packets that it sends are lost | 4bbb061 ✓ | 1.06; 1.63; 2.48 | 0 | 1.4 | Nothing; the node kept up |

The aim is every train within 3 s. **The two runs in which a second node was slow as well missed it.** The later commits are meant for that case, but it did not arise in their runs.

Cloud machines also turn slow by themselves. In 7 of this version's 12 runs on these machines, `status` reported a slow link at a node with no injected fault.
In the two cases whose log was read, pieces did wait several times longer for that node than for the others.

### While nodes fail

These runs are at 7.38 GB/s. In the first two, a builder, a control node and a storage node fail 6 s apart, and each restarts after 3 s.

| Faults | Code | Complete | p50; p99; slowest (s) |
|---|---|---|---|
| Three nodes lose power, and with it all that was not fsynced | 3fb71ab ✓ | 260 of 260 | 1.41; 4.45; 4.94 |
| Three nodes are killed | 3fb71ab | 260 of 260 | 1.27; 3.15; 3.53 |
| A storage node is killed, and restarts after 16 s | 3fb71ab | 360 of 360 | 2.06; 4.86; 5.32 |
| | Version 0.2.0 | 360 of 360 | 1.03; 1.48; 1.82 |

**No train was lost, but 3fb71ab misses the aim of 3 s while a storage node is down, and is slower then than version 0.2.0.**
In the third run one of the remaining nodes was given nearly twice its share, and every train waited for it.

### Four times the nodes

This is a 1/64 scale model of 25 GbE, on 260 machines. Front-ends, builders and storage nodes each have one core and a link capped at 390 Mbit/s.
Fragments are 352 × 32 × 32 (`--rows 32 --cols 32`). Each run lasted 32 s at 10 Hz, with no fault, at 3fb71ab. Pixels were checked.

| Modules, builders, storage nodes | Complete | p50; p99; slowest (s) | Extra attempts | CPU | CPU without the control nodes |
|---|---|---|---|---|---|
| 64, 160, 32 | 320 of 320 | 0.80; 1.12; 1.31 | 3 | 10.7 | 9.8 |
| 16, 40, 8, on some of the same machines | 320 of 320 | 0.24; 0.51; 0.55 | 0 | 10.4 | 8.0 |

The larger hall needs 3% more CPU for each GB, where the aim is at most 10%. Without the control nodes, whose cost is spread over four times the data, it needs 22% more.
**It misses the aim of no extra attempts.** It has not been run with a fault on separate machines.

### The peer, bright frames and 8 storage nodes

These were last measured with version 0.2.0, in runs of 20 s on another set of 78 machines, and pixels were not checked. There plain TCP carried 10.3 to 11.5 GB/s in the usual pattern.
The eight front-ends and storage nodes that lost the most CPU time to their hosts in a first trial had swapped places with builders.

| | Input (GB/s) | Complete | p50; p99; slowest (s) | Flat | CPU |
|---|---|---|---|---|---|
| Trainline, bright frames | 4.43 | 120 of 120 | 1.95; 3.38; 4.76 | Yes | 2.14 |
| Trainline, 8 storage nodes | 4.06 | 110 of 110 | 1.33; 2.65; 2.79 | Yes | 1.37 |
| [The peer](measurements.md#cpu), with the same front-end memory | 5.17 | 140 of 140 | 2.16; 3.87; 3.92 | Yes | 2.27 |
| | 6.27 | 170 of 170 | 2.43; 3.76; 4.37 | Yes | 2.20 |
| | 7.38 | 157 of 200 | 2.60; 3.78; 4.10 | No | 2.14 |

Bright frames and 8 storage nodes each reached 83% of plain TCP, which carried 5.3 and 4.9 GB/s in their patterns; higher rates were not tried.
On those machines Trainline's highest flat rate was 1.2 times the peer's, where the aim is twice. It needed 57% to 82% of the peer's CPU, where the aim is half.

## With no bandwidth to spare

These are the runs of 590b95c. With a storage node killed, p99 was 12.3 s at 7.38 GB/s (0.2.0: 6.3) and 1.65 s at 5.17. Plain TCP carried only 7.3 to 8.8 GB/s on these machines, against 11.9 on the last.

Each of these lasted 75 s, and every train was complete. The link was capped from 3 s into the run.

| Input (GB/s) | Fault | p50; p99; slowest (s) | Flat | Extra attempts | Sealed, after the last trigger (s) | What `status` named |
|---|---|---|---|---|---|---|
| 7.38 | None | 1.18; 2.86; 4.55 | Just | 9 | | A link that had turned slow by itself |
| 5.17 | A storage link at 0.84 Gbit/s | 1.15; 2.30; 2.93 | Yes | 4 | 1.3 | The link, after 4 s, and for 29 s another node's link |
| 7.38 | A storage link at 1.2 Gbit/s | 4.55; **15.2; 16.5** | **No** | 704 | 22 | The link, after 6 s, and later nine other links and several builders |

**Relief can spread.** With a storage node killed at 7.38 GB/s, the slowest train of each 3 s stayed between 3 and 6 s while it was down. Then, around its return, the coordinator struck
storage-6, 12, 8 and 4, mostly at 85% to 95% of the others' speed, with waits of 0.3 s and up. Builders parked 521 times and the time to saved rose to 12.8 s. The written bytes were even this time,
6.5 to 8.5 GB a node, so the fault of 3fb71ab was gone. The link at 1.2 Gbit/s went the same way, with 1,150 parkings and 48 s of a share to move. At 7 Hz neither fault spread like this.
With the change of dced676, the kill had 22 parkings and 5 extra attempts, and only the returning node was struck. 0.2.0 had 290 extra attempts, and had not sealed 25 s after the last trigger.

**Halls side by side may slow each other.** To save time, three sets of 78 machines were started at once. With all three sending, plain TCP carried 8.0, 6.7 and 5.3 GB/s.
Later the second carried 3.6, and the third 5.2, 7.0 and 7.5. That neither proves nor rules out shared hosts, and no set was ever measured with the others idle. The runs that took 12.8, 6.6 and 16.5 s had the scale model beside them,
and the later ones the third set. Next time, measure one hall at a time.

**The 13 extra attempts of 64 modules** are not explained. `bench/hosts --logs` traces the five slowest trains, and each of those had one builder. It should also trace trains that had two.
In that run `status` called one storage link slow for the first 10 s, and twice found a builder unresponsive.

**Wrong guesses.**

- A hall needs 25 to 45 s from a step's start to its timed run. A fault planned for 27 s came before the run, which gave the row in which the node is down from the start. Time faults from the line that names the first trigger.
- A second command started at once after the first can join the first's client, which listens for another 0.5 s. The hosts then wait 90 s for each other. Put the steps in one plan, or leave 2 s between commands.

**Not run:** the slow disk; 0.2.0 except with the kill; the slow link with dced676; power loss, pauses and cuts at 7.38 GB/s; repeats of any row. A run with 2% loss was ended before its figures were saved.

## The slow storage node again

One run each of cf734f6, with no other hall beside them, had a p99 of 1.60 s with no fault, 1.52 with the slow link, 1.81 with the slow disk and 1.61 with loss. Plain TCP carried 10.2 GB/s, in one trial of 8 s with 4 transfers at once.
No healthy node was called slow in any of the four runs, and builders parked 6 to 19 times. Both the code and the machines differ from the last section's, so this does not show that dced676 cures
a hall with no bandwidth to spare. With 18 nodes for 17 pieces, the slow node was simply left out: it wrote 0.6 GB with the slow link and 2.3 GB with the slow disk, against 15 GB for the others.
Pixels were not checked in these four runs.

## Three runs of each row

The manual's first set of machines ran b9712be. Its second ran ef6320a, which has the [one question](limping-storage.md) for relief, but not repair's budget or the later fixes to relief and races.
One hall ran at a time. A step costs 30 s before its first trigger, and comparing every pixel 1.5 times the run's length, so the long runs compared every tenth train (`--check-every`).

**The peer is better than we had said.** The last comparison had it at 3.7 GB/s, on machines where plain TCP carried 7. Here it held 6.27 of 12.9. Both times that is half of plain TCP,
because it sends raw frames, 2.5 times our packed ones, but no parity. So twice its rate needs nearly all that the network carries, on any set of machines.

**Packing on separate machines** was the one trade-off not yet measured there. With [no packing](alternatives/processing/no-packing.patch), on c4ecdc9, the hall lost 19 of 140 trains at 5.17 GB/s, at a CPU of 1.48.
With packing, in the run before, it lost none at 11.1 GB/s, at 1.23. That is one run each. Without packing we are no faster than the peer.

**The slow node's cost is the time to notice it.** In five of the six runs with a slow link or disk, the slowest train lay in the run's second 3 s, at 2.5 to 3.1 s, and later windows were mostly
as in a run with no fault. In the sixth, a disk at 140 MiB/s was not relieved for 28 s, with trains of up to 3.0 s meanwhile; why is not known. A quicker verdict is what made relief spread before.
The single runs of cf734f6, above, looked better than these (slowest 1.75 and 2.35 s). They were on other machines, so a small loss from the new rule is not ruled out.

**A slow disk turned into a slow link** after 20 s and after 50 s of rest. A resting node's old waits counted as a queue while its disk was idle. 2f86d72 mends that.

**One 3 s outage is named for 7 to 12 s afterwards**, as "keeps pausing" or "slow link". It cannot be told from the first flap of a node that will go on flapping.

**Wrong guess.** I had called a p99 of 1.6 s a miss, without timing plain TCP for one train on the same machines. That takes 1.46 s in and out, one after the other. Our median is 1.1 s.

**Not run.** A third run of bright frames lost a machine, which the cloud took back; the benchmark then gives up, and keeps no figures. Also not run: three runs at the highest rates, three of 0.2.0 with the slow disk or the loss,
a third long run with no fault, and the new rule for relief on machines with no bandwidth to spare.

## Four times the nodes, after the change to races

The simulator had [explained](races.md) the extra attempts as races that one short gap set off, and that was mended. On 260 machines, c8d687a still had 18, 19 and 16 in 320 trains, against 3 and 13 before.
So that was not the cause here, or not the only one. Front-end 0's log of the first run names only two trains of the timed run. Both went to other builders "because builder-N was silent", and were offered anew every 20 to 40 ms, to four builders each.
So a few silences may make all the extra attempts. A message connection that waits for two TCP timeouts looks like a dead builder, and this hall has some 400 timeouts in 32 s. The other 63 logs were not read.
Next: find which connections time out, and why one train is offered to four builders within 60 ms.

Each run also relieved one or two storage nodes, three times from its first 2 s on. A node here takes two or three pieces of each train through a link like all the others. Not traced.

## A start that was refused for another reason

`test_a_start_is_refused_while_an_overload_drains` failed once in a whole run of the tests at c8d687a, at a load of 100. Three of its four storage nodes, whose links it caps at a tenth of the need,
dropped all their connections with "its machine does not answer". So the start was refused for too few storage nodes, and not for overload. Probably acknowledgements waited too long in the full queue.
An export over capped links also saw the hall's links time out ([archive.md](archive.md)). Neither the test nor the code was changed.

Repeated to learn how often, it failed in the same way in 1 of 60 runs, and in none of 12 with 0.3.0. A link is judged by its own silence, so a port whose queue takes longer than
that limit to drain looks like a dead machine. Builders now keep such a queue short, and storage nodes do not.
