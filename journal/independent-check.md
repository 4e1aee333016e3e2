# An independent check

The checker, a model that had not written the code, listed Trainline's promises, ran the hall on separate machines, recorded what clients
sent and heard while nodes failed, and compared the two. This is its fourth pass, of 2027-01-06 at **09f3f3e**. It says
nothing about later commits. **Every promise about trains, files and commands held.** Two times were over their limits:

- The subscriber to all 12,000 devices got changes up to **0.65 s** late in its first second, against the promised 0.5 s.
- While a front-end was cut off, one train's verdict took **3.09 s**, against an aim of 2.5 s.

## The hall

76 two-core cloud VMs (AMD EPYC, 8 GB): one for each of 16 front-ends, 40 builders, 8 storage nodes, 3 control nodes and
2 device servers, one spare, and six for clients. Links are tunnels that use the VMs' own cores, and processors can differ
by a factor of 2. It is the [1/32 scale model](separate-machines.md#the-model): fragments of 352 × 64 × 32 at 10 Hz, and each
node's link capped at 310 Mbit/s. It was installed from the relocatable archive, with credentials and default settings.

12,000 counters made 24,000 updates a second. One `watch` followed all of them, and three followed 111 to 1,111 each. Four
Python threads and a shell loop gave about 50 commands a second, each with a value of its own. A viewer was on each of the
three consoles and a stock client on the Karabo bridge, except where the first table under "Latency" says otherwise.

## The promises

The checker's own scripts judged all of these. The project's judges also read the ledgers and the commands.

| Promise | How it was checked | Result |
|---|---|---|
| Every train ID has one verdict | Each ledger against its run's range | 20 runs: 11,769 complete, 98 partial, 95 lost, none missing. Front-end faults made 97 partial; the hall's loss of power caused the rest |
| A verdict never changes, and no run number is used twice | `ledger --follow` against the final ledger, and against another machine's reading later | No difference |
| A saved train survives any one node, bit for bit | `verify`, `fetch`, and plain h5py against `trainline frames`, for those runs and the dark run | 1.4 × 10¹¹ pixels, none wrong |
| Files hold rising train IDs, in ranges that do not overlap | Every fetched detector file's index and labels, against the ledger | Held |
| A command that succeeded was applied, one that was refused was not, and none was applied twice or late | Replies against the servers' applied logs | 109,359 commands: 109,201 applied once; 132 refused and 26 unknown, none of which was applied |
| A finished setting lasts | Read back before the next write, also across a kill and both power cuts | 7,020 of 7,020 |
| Changes arrive in order, once, and none is missed without a `gap` | Each count is one more than the last, and each server's times rise | 53 million updates, no exception |
| Changes arrive within 500 ms while the network is connected | The slowest of each second | **0.65 s as the widest `watch` started**, and 0.75 s as it resumed after the power cuts. Otherwise at most 0.42 s, except after a server was paused or cut off, or all control nodes were down |
| Only operators change things | Eight commands that change something, from three clients, during a run | An observer's exit with 1, and its `get` and `run list` work. With no credentials all exit with 2, and with another hall's with 3 (`reload`: 1) |
| No run starts without a device that the client's file records | `run start`, with a recorded motor added to the client's file only | It exits with 3, and no run is listed |

The late changes at the start were queued behind 72,000 current values. The time is taken where the checker's Python script reads
the output of `watch`. Their two-core machine was nearly full in that second, so the record cannot say how much of the delay was
Trainline's. In the next second it was 4 ms. The third pass measured 0.43 s there. The narrower subscribers stayed within 0.21 s.

The author afterwards timed the same subscription on one machine, four times each way. A reader that only takes the bytes saw changes at
most 0.08 to 0.14 s late, and one that parses each line in Python 0.47 to 0.49 s. So most of the delay is the reader's.

**The machines' clocks drifted apart**, by up to 0.07 s among front-ends and 20 ms between the commanding client and a device
server. The project's command judge assumes one clock, and on the raw times it reported 103,938 violations: commands that seemed
to be applied after their reply. So each server's offset was taken, for every 5 s, from the fact that no command reaches a driver
before it is given. That uses no reply, and is good to about 3 ms. On those times the judge reports none.

## Latency

From the trigger until a client heard the verdict, by the client's clock. The aims are a p99 of 1.0 s with no fault, and 2.5 s for the
slowest train while one node fails. The median with no fault fell from 0.74 to 0.68 s in half an hour, so later figures may be that much too low.
The third pass had other machines, so small differences from it mean little.

Six runs of 200 trains with no fault, in turn without and with viewers:

| Viewers | Commit | p50 (s) | p99 (s) | Slowest (s) |
|---|---|---|---|---|
| None | 09f3f3e | 0.72, 0.72, 0.71 | 0.82, 0.80, 0.79 | 0.84, 0.80, 0.84 |
| | ee8d516 | 0.69, 0.69, 0.69 | 0.72, 0.73, 0.72 | 0.74, 0.80, 0.75 |
| Three consoles and the bridge | 09f3f3e | 0.75, 0.74, 0.74 | 0.81, 0.82, 0.78 | 0.82, 0.84, 0.85 |
| | ee8d516 | 0.71, 0.70, 0.70 | 0.79, 0.74, 0.83 | 0.80, 0.77, 0.97 |

A storage node paused for 30 s, in three runs of 550 trains. Each time it was another node, and 120 to 230 s of earlier beam was stored.

| Trains triggered | Commit | p50 (s) | Slowest (s) | Over 1.9 s |
|---|---|---|---|---|
| In the pause's first 10 s | 09f3f3e | 0.74, 0.74, 0.73 | 1.18, 1.18, 1.15 | None |
| | ee8d516 | 1.06, 1.06, 1.06 | 1.10, 1.10, 1.11 | None |
| In its other 20 s, while the rest take over its share | 09f3f3e | 0.97, 0.92, 0.92 | **2.32, 2.12, 2.06** | 12, 12 and 3 of 200 |
| | ee8d516 | 1.29, 1.29, 1.31 | 2.19, 2.16, 2.21 | 72, 58 and 75 of 200 |
| After it | 09f3f3e | 0.73, 0.75, 0.73 | 0.78, 0.93, 0.84 | None |
| | ee8d516 | 0.70, 0.70, 0.69 | 1.07, 0.98, 0.92 | None |

At ee8d516 there were 283 to 292 parkings for 300 trains: a builder avoided a slow node for 2 s but gets a train every 4 s, so nearly
every train waited for the paused node afresh. Now there are 79 or 80, two for each builder. Far fewer trains are slow, but
**the slowest is no faster**. Those over 1.9 s came 24 to 27 s into the pause, which fits builders trying the node again after
avoiding it for 20 s. That cause was not tested.

## One fault at a time

Each was caused once. No train was lost, and none was partial except in the last three rows. Builders were killed and paused 0.35 s into
a train of their own. Cuts lasted 6 s unless stated. The short storage faults were 12 to 16 s apart, with no `verify` between them.

| Fault | Slowest train (s) |
|---|---|
| Builder killed; paused for 3 s; for 30 s | 1.49; 1.54; 1.51 |
| Builder cut off; cannot send; cannot receive | 1.02; 1.00; 1.04 |
| Builder cut off from one front-end; from one storage node | 0.77; 1.09 |
| Builder's link at a tenth (31 Mbit/s) for 15 s | 1.17 |
| Storage node killed; paused for 3 s; loses power | 0.81; 1.18; 1.12 |
| Storage node cut off; cannot send | 1.31; 1.24 |
| Storage node's link at a tenth for 15 s | 1.21 |
| Storage machine destroyed; a second disk lost after the repair | 1.14; 0.99 |
| etcd's leader killed; paused for 4 s; cut off; back with an empty disk | 1.13; 1.33; 1.35; 1.12 |
| Control node loses power | 1.05 |
| Device server killed; paused; cut off, each for 2.5 s. Its updates and commands were on time within 2 s of its return | 0.78; 0.80; 0.81 |
| Builder added; drained and removed | 0.76; 0.77 |
| Control node drained and replaced | 1.02 |
| Ninth storage node added; another drained, in 54 s, and replaced | 0.78; 1.07 |
| All 52 control nodes, storage nodes and builders restarted in turn | 1.51 |
| Front-end paused for 1 s | 1.71 |
| Front-end paused for 3 s: 20 trains lack its module | 2.40 |
| Front-end killed, and back after 4 s: 48 trains lack its module | 2.40 |
| Front-end cut off for 4 s: 29 trains lack its module | **3.09**; the next took 2.43 |

- Four of the 20, and four of the 29, have the reason "overload: the front-end's buffer overflowed". The train of 3.09 s is the last of these.
- In the first 9 s of the builder's long pause, 23 trains of other builders took 1.0 to 1.5 s. At ee8d516 none did in that time.
- From 11 s after its restart, one builder received at about 13 MB/s instead of 34. Others took over its trains, and `status` called it
  stalled. A separate process on that machine overslept by up to 9 ms in the same period, but the cause was not found.
  It was well again after the power cuts.

## Losing two disks in turn

First a machine is destroyed 10 s into a run of 90 s, with 123 s of beam stored, and an empty one joins about a minute later.
When `verify` passes, another node dies 5 s into a run of 15 s, with 208 s stored. It returns empty 110 s later. Meanwhile two earlier
runs are fetched at once.

| | 09f3f3e | ee8d516 |
|---|---|---|
| First loss: from the last trigger until the run closes | 7 s | 44 s |
| From the loss until `verify` passes for every run | 143 s | 127 s |
| Second loss: from the last trigger until the run closes | **23 s** | **199 s** |
| From the loss until `verify` passes for every run | 265 s | 248 s |
| The two fetches | 56 and 66 MB/s | 54 and 62 MB/s |
| Trains that they rebuilt from parity, with every pixel right | 1,922 | 1,569 |

A closed run is not yet safe from another loss. The run of 15 s passed `verify` only after 263 s, with all the others. So did the
dark run, whose constants they need.

## Several faults at once

| Faults | Result |
|---|---|
| Builders 0 to 9 have their links at a tenth for 25 s | No train lost or partial. Two that were under way as it began took 3.7 and 4.1 s, and all others under 2 s |
| All control nodes are killed for 20 s | No train lost; the slowest verdict took 22.4 s. `run stop` exited with 3. Subscribers then got every change, with no `gap`, and had caught up 4 s after the restart |
| All storage is paused for 20 s | No train lost; the slowest took 20.8 s. The hall had caught up 24 s later |
| All 70 nodes lose power 15 s into a run, and again 2 s after they are restarted | All 136 trains that had been reported saved were exact, as was a partial one that was saved between the cuts. 95 were lost with "the hall was down". The run closed by itself 3 s after the second restart. Four earlier runs were intact, and a new one was complete |

## The simulator

Afterwards 70 of the machines shared seeds 1 to 1,000,000, as `simulate --seeds A..B --jobs 2`. The slowest took 85 s. **No seed failed.**
They had 4,060,641 faults in 3,229 simulated hours, and 18,065,027 complete, 1,106,119 partial and 1,935,880 lost trains.
The [simulator](simulator.md) judges itself, and allows losses in storms and overloads.

## Not checked

- Overload, apart from slow links and the backlog after the two stalls. Incast, since the caps have no small queue. A builder's death with 20 half-assembled trains.
- Full-size frames, 64 modules, `photons`, `--keep hits`, stages, and any device but the counter.
- Slow, full, old or rotten disks, stepped clocks, bad readouts, a slow front-end link, a paused or cut-off client, and `disown`.
- Nodes with different versions of the protocol, and two halls on the same ports.
- Whether nodes drop what an observer's altered client sends. Only the shipped command line was tried.
- What viewers showed. Only their messages were counted; the bridge never gave a train twice in a row.
- The source's frames themselves: the pixels were compared with the same program's `frames`.

## The three earlier passes

The first two were on 2027-01-05, and their records were lost, except for these facts. The third was on 2027-01-06.

| Pass | Commit | Found |
|---|---|---|
| 1 | 6515704, on 72 machines | 11,912 trains, 117,362 commands and 49 million updates. All promises held, but `fetch` was slow, and one device command was applied twice |
| 2 | 10ed702, on 72 machines | Both were confirmed fixed. "No command is accepted after its client has given up" needed "unless a server that was only paused is disowned" |
| 3 | ee8d516, on 76 machines | 10,576 complete, 70 partial and 80 lost trains, 1.2 × 10¹¹ pixels, 102,794 commands and 49 million updates. All promises held, and both aims were met. Nearly every train waited for a paused storage node, a run closed 199 s late, and a front-end's pause was reported as overload |

The second pass missed both aims, with consoles and the bridge attached. With no fault, p50 / p99 / slowest were 0.80 / 1.15 / 1.23,
0.79 / 1.12 / 1.17 and 0.81 / 1.04 / 1.05 s. After a storage node had been paused for 30 s, the slowest train took 3.05 s.
Neither recurred, and both remain unexplained.

The third pass had this one's faults, except the slow links and the front-end's cut. Its slowest trains took 1.67 s with a builder's
fault, 2.21 s with a storage node's, 1.35 s with a control node's and 2.35 s with a front-end's. Its other figures are beside the new ones above.

## A second check: operators' mistakes

A model that had not written the code read the day's changes to existing tests, matched each known fault to a test with real
processes, and then abused real halls in combinations that those tests lack.

### Method

A driver on top of `python/trainline_check` ran 25 scenarios. Each hall had 3 front-ends, 3 builders, 4 storage nodes, 3 control nodes and
2 device servers, with small frames at 10 Hz. Two subscribers and a stream of commands ran throughout. Another client asked for
`run list` and a ledger several times a second, since a stale answer during recovery is as wrong as one afterwards. At the end every run
was fetched and compared pixel by pixel, and then again with one more storage disk wiped.

The scenarios: kills, pauses and one-way cuts, singly and seven at once; old, lost, swapped, cloned and foreign control folders; old,
late, swapped, cloned and foreign storage folders, also under beam and together with a lost catalog; deleted runs and returning disks;
full disks with a lost catalog; and a hall recorded by 0.1.0, upgraded and then abused. One pass judged about 3,700 verdicts, 160 million
pixels and 1,800 run lists. The machine's load was 60 to 170 on 32 cores, so no time limit and no count of lost trains was judged.

### What broke

**A returning disk replaced a saved run.** Put a whole hall back to a backup and record, so that run 3 exists in two histories. When one
storage disk of the abandoned history returned, its run 3 took the place of the current one, which could then never be fetched. The same
happened when the only node that knew more had been down. The rule was "the catalog that was served last prevails", but "last" was a count
of confirmations, with ties going to the longer history. Counts on two branches say nothing about their order. A confirmation now carries
the time, and still raises the era by at least one if the clock has stepped back. Letting the serving catalog always win was the other
option. It fails when both histories are present at a restart.

**The first start after an upgrade could erase the only current catalog.** With old disks in two control nodes, the third rejoined and set its
data aside until the new member was "as far". 0.1.0 notes no progress, so that was true at once. Such data is now kept for good. The hall
still waits for an operator in this case, and marking the survivor dropped the log's last entry, a deletion. Reading 0.1.0's log into a
witness copy before rejoining would remove both limits, and was not built.

**Overload of the builders' intake.** The overload test had been changed so that the builders' outgoing links were the limit. With the intake as the
limit again, side by side at a load of 115, 0.1.0 saved 0.895 of capacity with 5 takeovers, and fb21b53 saved 0.845 with 124. The promise is 0.9.
The patch is `alternatives/builders/overload-intake.patch`, for fb21b53.

Two unit tests had lost checks, which are back: order on the bulk connection, and the count of clipped pixels on every SIMD path.

### What looked wrong and was not

- A node appends to `node.log` in another hall's folder. No data there changed.
- A verdict that was shown under 0.1 s before every process died and every control disk was lost or old was missing afterwards. `promises.md` states this limit.
- A deleted run's files stay on a disk that returns from before the upgrade, as they have no label. `status` names them.

### Without a test on real processes

The cost of a long control outage is checked only in the simulator. No system test has four builders that cannot reach control at once: the
existing one has one. No system test has an incast; the benchmark does.

## The operators' mistakes again, after the last fixes

The second check's 25 scenarios ran with three seeds (two for one of them), each on a cloud machine of its own.

At ca254c1, 73 of 74 held. In the other the hall was stuck for good, with no data lost. A control node had carried on as sole survivor, and
later another came back with a disk from before that, whose log was longer. Its entries made the other two etcds panic at every start.
[Generations](catalog-witnesses.md) now keep such a disk from voting. At 8743b08, the last change to `src/`, all 74 held. The failure depends on
timing, so that is weak evidence for this fix, and its unit test is the better one.

Each of these halls is small and on one machine. The check has not been repeated on a hall that spans machines at its full rate. There, only
the benchmark's own checks of ledger and pixels have run.

## Before 0.3.0

On 2027-01-07 a model that had not written the code combined the features that are new since 0.2.0. Pixels were compared by its own reader, with plain h5py.

### On one machine

About 30 scenarios ran on small halls, at a load near 85, so no time was judged. They began on the code that first had both `hall.disks` and the archive.

| What broke | Fixed by | Tried again |
|---|---|---|
| **Saved trains were lost.** Nine bytes of an archived file were changed, and the hall then freed its own sound copy | b409762 | Held |
| **Verdicts changed from complete to lost**, and the run never finished, in 3 of 8 tries. `data_dir` was lost just after a range was freed, and the disks' copies of the catalog did not know of that. The simulator leaves out such copies | 84e1b9d | 0 of 9 |
| `run delete` said that a run was archived, although its folder was gone | d6dbb06 | Held |
| `export` could take a later run's folder in the archive, or a storage node's own | d6dbb06 | Held |
| An archive inside a storage node's folder was accepted, so one disk had the only copy | cf734f6 | `archive init` refuses it |
| `fetch` called a damaged file in the archive unreachable | d6dbb06 | No |

These held: swapped, old, cloned, renamed, removed and rotten disks; each of four shared disks emptied in turn; six power cuts of real file systems; stale and lost catalogs after freeing;
a whole hall put back to a backup; a hall of 0.2.0 given disks and an archive; and fewer pulses through parity, the archive and EXtra-data.
Streams of fewer pulses equal a NumPy formula, for a JUNGFRAU and an AGIPD, in `raw`, `offset` and `photons` runs.

**Left as it is:** if the hall goes down and a disk that all nodes share comes back empty, the run stays open until `recover --give-up`. The warning names the nodes, which are running.
Meanwhile `fetch` of the still recording run exits with 0, and gives only the trains before the first open one.

### On 79 machines, at cf734f6

The hall had 16 front-ends, 40 builders, 18 storage nodes, 3 control nodes and 12,000 devices, with trains of 738 MB. Each row is one run. Power losses dropped what was not fsynced.

| Input (GB/s) | Faults | Trains | Slowest (s) |
|---|---|---|---|
| 7.38 | A builder, a storage node and a control node lose power, and the last returns empty. A builder pauses for 3 s | 280 complete | **3.44**, triggered at most about 2 s before the builder failed |
| 7.38 | A storage disk at 40 MiB/s from 3 s on. A builder and a control node are cut off, a storage node cannot send, and the device server pauses | 280 complete | 2.49 |
| 7.38 | Two storage nodes lose power, then the whole hall, then all storage again. The control disks return old or empty, and two other storage nodes only after `recover` | 145 complete, among them all 144 that a client had heard of; 22 lost while the hall was down | 2.90 |
| 3.69 | Two storage nodes and two disks on each of 9 machines. One machine loses power, and returns empty | 120 complete | 2.76 |
| 8.86 | A builder, a storage node and a control node lose power | 300 complete | 2.21 |

Every train ID had one verdict, and none that a client had heard changed. All 1,125 saved trains were fetched, in three of the runs with a storage machine down, and no pixel of 4 × 10¹¹ was wrong.
In the first two runs, each of 654 commands succeeded and was applied once. Outside the hall's loss of power, 169,000 changes of 3,111 counters came in order, within 0.05 s.
The counting began afresh after the notices of the server's pause.

**Not checked:** the archive on separate machines, which shared no file system; front-ends' faults there; UDP detectors; EPICS; the console; and rates above 8.86 GB/s.

## Before 0.3.1

On 2027-01-07 a model that had not written the code checked the hall again, with its own clients, judges and h5py reader.
**On separate machines, at c8d687a, no promise about trains, files or commands was broken.** In every run with faults, the slowest train missed the aim of 2.5 s.

### The promises

| Promise | How it was checked on separate machines | Result |
|---|---|---|
| Every train has one verdict | Each ledger against its run's range | 1,592 complete, 106 partial and 62 lost. None missing |
| Answers do not change | `ledger --follow` against the final ledger, and that against the readings of 48 other machines (four runs) | No outcome or list of modules changed. After the power cut, two trains were decided again, as `promises.md` allows |
| A saved train reads back, in order | 48 machines each fetched a third of one module, and compared it with `trainline frames` (four runs) | 22,307 fragments, or 5 × 10¹¹ pixels. None wrong, missing or out of order |
| A node with an old or empty disk gives no stale answer | `run list` up to twice a second, during faults and recovery | In 245 answers, no run vanished and no count fell |
| One builder, storage node or control node costs no train, and a front-end only its module | The runs below | Held |
| A command that succeeds was applied once, and a refused one was not | `set` from three shell loops, each with a value of its own, against the applied logs (three runs) | 3,093 applied once. 3 refused, and not applied |
| Changes arrive in order, and none is missed without a `gap` | One `watch` of 12,000 counters | 520,000 changes, no exception |
| Changes arrive within 500 ms | The slowest of each second | At most 0.3 s. This is weak evidence: the servers' clock was 0.1 to 0.2 s ahead of the client's |

### On 78 machines, at c8d687a

The hall had 16 front-ends, 40 builders, 18 storage nodes and 3 control nodes, with trains of 738 MB, offset correction, parity and default settings.
Each row is one run, with its faults in turn. Times run from the trigger until the client heard the verdict, by the client's clock.

| Input (GB/s) | Faults | Trains | Median; slowest (s) |
|---|---|---|---|
| 9.6 | A builder loses power, one pauses for 3 s, and one is cut off. A storage node loses power, and returns empty. One control node returns empty, and another with an old disk. A device server is killed | 480 complete | 1.2; **2.9**, as the storage node died |
| 9.6 | A storage link at 300 Mbit/s, a storage disk at 40 MiB/s, and a storage node that cannot send. A control node and a device server pause. A front-end is killed and restarted | 460 complete. 20 lack that front-end's module | 1.3; **3.8**, as the link turned slow |
| 9.6 | A front-end loses power. Then the whole hall does, and drops its unsynced writes. All control disks are lost, and one storage node stays away until the run has been fetched | 22 complete, 86 partial. 62 lost in the outage | The run closed by itself, 48 s after the restart |
| 10.3 | None | 280 complete | 1.4; 2.4 |
| 10.3 | A builder, a control node and a storage node lose power. The first stays down, and the other two are down together for 5 s | 350 complete | 1.3; **3.6**, as the storage node died |

- The first and third runs were fetched with a storage node down. In the first, two of the three fetches that had to rebuild that node's module were ended at the check's limit of 100 s. So 224 fragments were not compared.
- The run with no fault passed `verify`, but its pixels were not compared. At its end `status` called one storage node's link too slow.
- In the third run, 26 trains that were under way at the cut were closed without module 6, which was probably on the absent node. None had been reported saved.
  They stayed partial when it returned. Their one reason, "the front-end did not answer", is true only of the other missing module.

### On one machine

Each random story had two runs on a small hall, some with an archive or with storage nodes that share machines. Nodes were killed, restarted or wiped, and then all were killed at once.
The control disks came back intact, old or empty, and up to two storage nodes came late, with `recover` and often `--give-up`.
The run was fetched in that state, fetched again into the same folder at the end, and exported or archived. Every folder's frames and ledger were compared with the final ledger and the source.

| What broke, on earlier builds of that day | Fixed by |
|---|---|
| A train that was given up and came back had no time of decision. `ledger` printed `-1799320427.700 s` | 95beb6a |
| After an outage, trains that lacked a dead front-end's module said "no builder saved it in time" | f66db86 |
| A second `fetch` left a train that had come back as lost in the folder's ledger | 2eff706, which that build lacked |

At 5332530, all 26 stories held, with 4,543 trains and 4.5 × 10⁸ pixels. Only storage relief changed after it.

A hall of 0.3.0 with etcd 3.4 was upgraded, on a build from before those fixes. It held after a clean stop, after a crash with two old control disks, and after a crash with one empty control disk and one empty storage disk.
Going back to etcd 3.4 worked as the manual says.

**Left as it is:**

- Trains that were given up come back a few at a time, the last one up to 41 s after their nodes, on a busy machine. `run wait` and `verify` can pass before that.
- If an outage leaves a run open and its last trigger has passed, `fetch` waits for the absent nodes. Until then it writes nothing of a range that has an open train, not even its saved trains.

### The tests that changed

Every change to an existing test since 0.3.0 was read. None hides a broken promise, but these allow more than they did:

| Test | Now allows |
|---|---|
| The simulator's reasons | `overload` if a node was cut from the one control node that it follows as a run starts. `no_storage` if half of the nodes that were offered the train had failed. `no_builder` from a front-end that is cut off and has under 1 s of buffer. Faults of a single control node excuse less |
| The simulator's frames | With `--keep hits`, an adopted copy may lack frames that only its missing modules could have made hits |
| `TheOldestGoFirstAndTheDarkRunInUseStays` | 150 s instead of 120 until something is freed, and 6 s more before the order is judged |
| `TheBeamGoesBeforeRepair` | The first grant may be repair's |
| `RepairWaitsForACrowdedBeamButNotForEver` | It is gone with the rule that it pinned. Its successor lets repair have 4% of the beam's bytes. The new test of many slow builders was eased from 75% of the port to 50% |
| `test_ranges_are_freed_from_several_disks…` | Parity may stay for trains that were in flight at the kill |
| The EPICS fault test | It runs alone on a machine of under 4 cores |

### Not checked

Overload, incast, full or rotten disks, wrong clocks, swapped or foreign folders, a second hall on the same ports, UDP detectors, `photons` and `--keep hits`, EPICS and the console.
Nor was the Python package, so its faster reader was not compared with h5py. Export and the archive ran only on one machine, and never had to free anything.
No run lasted over 37 s. The source's frames are still the same program's `frames`.
