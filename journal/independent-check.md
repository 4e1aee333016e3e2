# An independent check

A checker that wrote none of Trainline listed its promises, ran the hall on separate machines, recorded what clients
sent and heard while nodes failed, and compared the two. This is its third pass, of 2027-01-06 at **ee8d516**. It says
nothing about later commits. **Every promise that was checked held, and both aims for latency were met.**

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
| Every train ID has one verdict | Each ledger against its run's range | 19 runs: 10,576 complete, 70 partial, 80 lost, none missing. Front-end faults made 68 partial; the hall's loss of power caused the rest |
| A verdict never changes, and no run number is used twice | `ledger --follow` against the final ledger, and against another machine's reading later | No difference |
| A saved train survives any one node, bit for bit | `verify`, `fetch`, and plain h5py against `trainline frames`, for those runs and the dark run | 1.2 × 10¹¹ pixels, none wrong |
| Files hold rising train IDs, in ranges that do not overlap | Every fetched detector file's index and labels, against the ledger | Held |
| A command that succeeded was applied, one that was refused was not, and none was applied twice or late | Replies against the servers' applied logs | 102,794 commands: 102,632 applied once; 137 refused and 25 unknown, none of which was applied |
| A finished setting lasts | Read back before the next write, also across a kill and both power cuts | 7,325 of 7,325 |
| Changes arrive in order, once, and none is missed without a `gap` | Each count is one more than the last, and each server's times rise | 49 million updates, no exception |
| Changes arrive within 500 ms while the network is connected | The slowest of each second | At most 0.43 s, as `watch` started, and 0.33 s afterwards. Later only after a server was paused or cut off, or all control nodes were down |
| Only operators change things | Eight commands that change something, from three clients, during a run | An observer's exit with 1, and its `get` and `run list` work. With no credentials all exit with 2, and with another hall's with 3 (`reload`: 1) |

**The machines' clocks drifted apart**, by up to 0.1 s among front-ends and 43 ms between the commanding client and a device
server. The project's command judge assumes one clock, and on the raw times it reported 205,060 violations: commands that seemed
to be applied after their reply. So each server's offset was taken, for every 5 s, from the fact that no command reaches a driver
before it is given. That uses no reply, and is good to about 2 ms. On those times the judge reports none.

## Latency

From the trigger until a client heard the verdict, by the client's clock. The aims are a p99 of 1.0 s with no fault, and 2.5 s for the
slowest train while one node fails. The median with no fault fell from 0.69 to 0.62 s in half an hour, so later figures may be that much too low.

Six runs of 200 trains with no fault, in turn without and with viewers:

| Viewers | p50 (s) | p99 (s) | Slowest (s) |
|---|---|---|---|
| None | 0.69, 0.69, 0.69 | 0.72, 0.73, 0.72 | 0.74, 0.80, 0.75 |
| Three consoles and the bridge | 0.71, 0.70, 0.70 | 0.79, 0.74, 0.83 | 0.80, 0.77, 0.97 |

Viewers add 0.01 to 0.02 s to the median and up to 0.11 s to p99. On these machines that does not account for the second pass's 1.04 to 1.15 s.

A storage node paused for 30 s, in three runs of 550 trains. Each time it was another node, and 120 to 230 s of earlier beam was stored.

| Trains triggered | p50 (s) | Slowest (s) | Over 1.9 s |
|---|---|---|---|
| In the pause's first 10 s | 1.06, 1.06, 1.06 | 1.10, 1.10, 1.11 | None |
| In its other 20 s, while the rest take over its share | 1.29, 1.29, 1.31 | **2.19, 2.16, 2.21** | 72, 58 and 75 of 200 |
| After it | 0.70, 0.70, 0.69 | 1.07, 0.98, 0.92 | None |

The slow trains belong to 31 to 38 different builders, and there were only 6 to 13 second attempts a run. There were 283 to 292 parkings
for 300 trains: a builder avoids a slow node for 2 s but gets a train every 4 s, so nearly every train waits for the paused node afresh.
The step from 1.3 to 2.1 s fits the rule that a builder parks nothing while a second node has been late within 1 s, which repair would
bring about. That is from reading the code, and was not tested. The second pass's 3.05 s did not recur, and remains unexplained.

## One fault at a time

Each was caused once. No train was lost or partial, except in the last two rows. Builders were killed and paused 0.35 s into a train of
their own. Cuts lasted 6 s. The short storage faults were 12 to 16 s apart, with no `verify` between them.

| Fault | Slowest train (s) |
|---|---|
| Builder killed; paused for 3 s; for 30 s | 1.13; 1.44; 1.41 |
| Builder cut off; cannot send; cannot receive | 1.50; 1.04; 1.46 |
| Builder cut off from one front-end; from one storage node | 1.37; 1.67 |
| Storage node killed; paused for 3 s; loses power | 0.78; 1.08; 1.07 |
| Storage node cut off; cannot send | 1.11; 1.07 |
| Storage machine destroyed; a second disk lost after the repair | 1.22; 0.92 |
| etcd's leader killed; paused for 4 s; cut off; back with an empty disk | 1.03; 1.32; 1.35; 1.01 |
| Control node loses power | 0.72 |
| Device server killed; paused; cut off, each for 2.5 s. Its updates and commands were on time within 2 s of its return | 1.05; 0.70; 0.74 |
| Builder added; drained and removed | 0.79; 1.04 |
| Control node drained and replaced | 0.97 |
| Ninth storage node added; another drained, in 48 s, and replaced | 0.66; 0.85 |
| All 52 control nodes, storage nodes and builders restarted in turn | 1.35 |
| Front-end paused for 1 s | 1.62 |
| Front-end paused for 3 s: 21 trains lack its module | 2.35 |
| Front-end killed, and back after 4 s: 47 trains lack its module | 2.35 |

Five of the 21 have the reason "overload: the front-end's buffer overflowed", although the cause was the pause.

## Losing two disks in turn

| Loss | Beam stored before it | What followed |
|---|---|---|
| A machine is destroyed 10 s into a run of 90 s. An empty one joins 55 s later | 123 s | The run closed 44 s after its last trigger. `verify` passed for every run 127 s after the loss |
| Then another node dies 5 s into a run of 15 s. It returns empty 110 s later | 208 s | Two earlier runs were fetched at once, at 54 and 62 MB/s, with 1,569 trains rebuilt from parity and every pixel right. `verify` passed for every run 248 s after the loss |

Beside that repair and those fetches, **the run of 15 s closed only 199 s after its last trigger**, though every train had its verdict within
1 s. The dark run, whose constants all the others need, was among the last to pass `verify`, after 244 s.

## Several faults at once

| Faults | Result |
|---|---|
| All control nodes are killed for 20 s | No train lost; the slowest verdict took 21.7 s. `run stop` exited with 3. Subscribers then got every change, with no `gap` |
| All storage is paused for 20 s | No train lost; the slowest took 20.7 s. The hall had caught up 20 s later |
| All 70 nodes lose power 15 s into a run, and again 2 s after they are restarted | All 137 trains that had been reported saved were exact, as were 9 more that were saved between the cuts, 2 of them partial. 80 were lost with "the hall was down". The run closed by itself 2 s after the second restart. Four earlier runs were intact, and a new one was complete |

## Not checked

- Overload, apart from the backlog after the two stalls. Incast, since the caps have no small queue. A builder's death with 20 half-assembled trains.
- Full-size frames, 64 modules, `photons`, `--keep hits`, stages, and any device but the counter.
- Slow, full, old or rotten disks, stepped clocks, bad readouts, a paused or cut-off client, and `disown`.
- Whether nodes drop what an observer's altered client sends. Only the shipped command line was tried.
- What viewers showed. Only their messages were counted; the bridge never gave a train twice in a row.
- The source's frames themselves: the pixels were compared with the same program's `frames`.

## The two earlier passes

Both were on 2027-01-05. Their records were lost, except for these facts.

| Pass | Commit | Found |
|---|---|---|
| 1 | 6515704, on 72 machines | 11,912 trains, 117,362 commands and 49 million updates. All promises held, but `fetch` was slow, and one device command was applied twice |
| 2 | 10ed702, on 72 machines | Both were confirmed fixed. "No command is accepted after its client has given up" needed "unless a server that was only paused is disowned" |

The second pass missed both aims, with consoles and the bridge attached. With no fault, p50 / p99 / slowest were 0.80 / 1.15 / 1.23,
0.79 / 1.12 / 1.17 and 0.81 / 1.04 / 1.05 s. After a storage node had been paused for 30 s, the slowest train took 3.05 s.
