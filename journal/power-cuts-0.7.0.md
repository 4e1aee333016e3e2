# Power cuts on separate machines: release 0.7.0

## The question, written before the machines were borrowed

[The last such cuts](instrument-on-separate-machines.md#power-cuts) came before blocks, further detectors and the present stored formats. The tests cut the power of loop devices, but all their nodes share one kernel and stop at the same moment.

Does anything that was confirmed go missing when two storage machines, or all machines of the hall, lose their power? And would the check notice, if storage did not fsync?

The hall aims to survive two machines from ten storage machines on. So this needs 14 small machines: ten for storage, three for the other nodes, and a client that keeps its power.

## What was run

**Nothing that was confirmed went missing, in 13 cuts of two storage machines and 15 of the whole hall.**

Commit e9044f6d ran as a release build, with 8 synthetic modules, 6 builders, 10 storage nodes and 3 control nodes. Every run also had a further detector of two small modules, and every run but the dark one a source with a fixed and a varying array.
The machines were cloud VMs of 2 to 8 cores. It cost 11 core-hours. Each row is **one trial**.

A cut kills every program without closing its connections, and drops what was not fsynced. Programs were started again after 1 to 9 s.
Three cuts of the hall came within 5 s of the last restart. Two came while two storage machines were already off.

The client took a dark run, and then started `offset` and `raw` runs by turns, back to back. It followed their ledgers, asked again and again for the sources' outcomes, and kept the receipt of every array.
Afterwards it compared all that it had heard with the final ledgers, and fetched every run. It compared every pixel of both detectors and every stored array with the truth.

| | Blocks: 1 × 32 × 64 at 2 kHz | Large trains: 352 × 512 × 128 at 1 Hz | 32 × 128 × 128 at 10 Hz, cut at random times |
|---|---|---|---|
| Cuts of two storage machines; of the hall | 4; 5 | 3; 3 | 6; 7 |
| Runs | 11 | 6 | 10 |
| Complete; partial; lost | 208,989; 3,436; 21,036 | 67; 2; 10 | 734; 22; 115 |
| Pixels compared | 3.5 × 10⁹ | 12.6 × 10⁹ | 3.1 × 10⁹ |
| The further detector's saved trains | 106,305 | 70 | 380 |
| The source's trains whose receipt said "stored" | 233,061 | 75 | 831 |
| Fetched from | All ten nodes, and again with two more cut | Eight nodes, after two more were cut | All ten nodes |
| `verify`, with all ten | Passed | Passed | Passed |
| **Missing, wrong or changed** | **0** | **0** | **0** |

The cuts of two storage machines cost no train. Every partial or lost train was triggered from 0.3 s before a cut of the hall until its programs had been started again.
A run that such a cut hit could end early, and was then listed as interrupted. The source lacked no train of any run, since its program kept its power. No node logged a warning or an error.

## The controls

| Control | Result |
|---|---|
| On each machine, a program appended to two files twice a second, and fsynced one | At all 217 restarts of a machine, the one had every line and the other none |
| The first series again, with one cut of the hall, and with storage nodes whose `fsync` and `fdatasync` did nothing | **The check failed, as it should.** Six modules lacked saved trains, and a file of the source was damaged. `verify` called 704 trains unreadable, and `fetch` failed |

## What this does not show

These cuts are milder than the worst real ones. Direct writes stay, any fsync saves all creates and renames, and no 4 KiB block is half written. Storage writes much of its data directly, which may be why the second control lost only 0.35 s of trains.

Not tried: devices and their settings, an archive, several disks on a node, a cut that also empties a disk, a cut during a dark run, and a client that loses its power too. Of the large trains, the files on the two machines that were off were read only by `verify`.
