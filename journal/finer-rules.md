# The finer rules of 0.5.0

The manual had grown to 56,000 words by `wc -w`, and its pages on the architecture listed each branch of each protocol. For 0.5.0 they were cut to the rules that a reader needs first.
These are the reasons and finer rules that left them. All held in that release. Each heading names the page and section that it adds to.

## The device protocol: brokers

Clients and servers work out from the configuration which server has each device. So a subject names a server or client: `trainline.CHANNEL.NAME`.
The channels are `command` and `data`, or `question` and `view` for [observers](../docs/operations/security.md#who-may-do-what). Camera images come from the server's own TCP port.

## The device protocol: updates arrive in order, once each

A batch also says up to what time the server vouches for its values. That time waits up to 0.35 s for each IOC's next answer, and then lists the IOC's values as exceptions.
A server that was paused marks its next changes as late. If its clock steps back by over 0.1 s, it publishes again what it had stamped in the future.

A server numbers the changes of each life, or *incarnation*. It sends a subscriber a batch every 2 to 200 ms, which says what numbers it covers. So the client drops repeats, and asks again if a hole lasts 30 ms.
At most 1 MB is unacknowledged, and a subscriber queues 16 MB.

## The device protocol: commands keep their order

Each command carries the earliest and latest uptime at which it can have been given:

```
server's uptime   ---------[ the move was given in here ]--------->
a stop arrived       A                   B                   C
the move is        applied         asked again            refused
```

In case B the client narrows the interval by the uptime in the refusal. After 20 tries the stop wins.
For the next incarnation, a stop's time is written to disk before it is answered, or to etcd if the disk has stalled for a second. The driver waits at most 0.1 s for that.

## The device protocol: settings

Values are copied to etcd in numbered rounds. Commands go on without either the disk or etcd. So a server's settings are in doubt if etcd has a later round than its disk, or a change that the disk had not taken within a second,
unless the last incarnation marked the copy as whole.

## Builders: choosing a builder

An idle builder always counts as in time. If there is none, the fragments wait, oldest first. A builder that has had no train for 10 s is assumed to be quick, so that it gets measured again.

## Builders: when something fails

A builder with attempts speaks four times in each `T`, so silence means trouble. A node counts only the time in which it was itself running, so it blames nobody for its own pause.

While a train has several attempts, each front-end tells each builder to go on, stand by or give up, and a builder does what most say.
[`trainline trace`](../docs/guide/recording.md#find-out-what-happened-to-a-train) shows this.

## Builders: a storage node fails

A slow node is [left to the coordinator](../docs/architecture/storage.md#a-slow-node), which can compare all nodes. In case that is down, a builder also parks pieces that are `2 T` behind the rest of their train.

A train that lacks only parity waits for as long as too few storage nodes work, unless a disk is full. It also waits while storage completes the trains ahead of it.

## Builders: a front-end fails

A front-end with a slow link first drops the unsent fragments that alone hold up their trains, which frees the builders' memory. It refuses new fragments rather than evict those that it is sending.

| The front-end | Trains wait for it |
|---|---|
| Is silent | For `buffer_s + T`, since it may be back with their frames. They need copies meanwhile |
| Has had no link for that long, and no control node hears it | For a third of `buffer_s`, so they need no copies |
| Has a link that is too slow | Until the other front-ends run short of room |

## Builders: the hall is overloaded

While most front-ends are short of room, a train is also shed if one of them lacks its fragment, unless waiting for that one caused the shortage.
If most front-ends read out too slowly, all skip to the same train once in each `buffer_s`.

## Builders: nobody is left to decide

A coordinator that misses many nodes may itself be cut off. It then needs the word of enough storage nodes, and decides nothing if only they hear the builders.
It also stops a run while there is still [room to seal it](../docs/operations/full-disks.md), and [after the whole hall went down](../docs/architecture/catalog.md#after-an-outage).

## Builders: small, fast trains

Front-ends, storage nodes and control nodes likewise gather the work of 16 to 50 ms.

A short fault opens thousands of such trains, and work that grew with them would turn it into a lasting overload. So a node visits a train only when something happens to it or a deadline comes.

A message, a wake-up or an fsync costs the same for a small train as for a large one, so trains share them. Those that come within `T / 4` of each other go to one builder as a *bunch* of up to 128 MiB.
A node visits a train only when something happens to it or a deadline comes, so a backlog adds no work.
A node that answers late is given fewer trains at a time. A nearly full buffer keeps new fragments in an *anteroom*, from which they are cheap to shed.

## The catalog: a log of commands

A client that is refused a start withdraws its request in the log before it says so, since another control node may have a copy of it.

Every node reports to every control node each 200 ms. Changes reach it at once, but verdicts that it does not wait for come with the next answer.

## The catalog: witnesses

A node copies a run's start before it acknowledges a piece, and a placement before others may delete on its word.

## The catalog: after an outage

A train with some modules and no parity may have been saved as partial. It is adopted with those, after `recovery.patience_s` if an absent node may have the rest.

A run notes the change at which it finished, and `run wait` succeeds only once that change is confirmed. Storage nodes that may not write, as with swapped folders, show that by their copies from an earlier epoch. If too few are up to show it, and the control nodes have restarted since, it exits with 4.
Verdicts are shown before they are confirmed, so a new epoch may lack the last ones. The open trains are then *in doubt*, and are decided from their pieces.
A train is called lost, or cut from its run, only on the word of so many storage nodes that a saved one could be read from them (`src/recording/control/runs/storage_word.h`). A node that may have lost pieces of it does not count.

## The catalog: while the control nodes are down

Peers pass on only what is in their memory, since a disk's copy may be old or another hall's. With such a catalog a storage node copies the starts of runs and stores pieces, unless it has been written off. It seals and deletes nothing. With no catalog it stores nothing.

## The catalog: control nodes and etcd

A control node takes the first of these ways that is open:

1. **It joins as a new member**, if the others have a quorum.
2. **It votes from its disk**, if a majority answers and has no quorum. The furthest go first, and only until they are a majority, so two old disks cannot outvote a current one.
3. **It founds a new cluster**, if no running node has data, and all are running or a majority has been for 5 s.

If all are running and cannot elect a leader, one carries on as the *sole survivor*, and the others copy it. That takes 5 s if too few have data, and 15 s if their disks disagree.
Of two clusters, the one with fewer voters joins the other. Data that is damaged, from another address or from before a survival never votes. It is set aside in `control-K/etcd`, as `previous-member` or `member-…`.

## The catalog: older releases of etcd

A build [may include an older etcd](../docs/operations/setup.md#which-etcd-is-included), which can corrupt its store while it defragments it, and can answer a read with old data after a pause.
So the store has no quota and is never defragmented, and whatever must be current goes through the log.

## Front-ends: sources

1. The source takes a *slot*, which is room for one or more frames.
2. It fills the slot, and commits it with the train ID and the frames' positions in the train. Slots may come in any order.
3. The front-end packs the frames at once, on the source's thread. With the train's last frame, the fragment goes into the buffer.

A source can also say that a train will never be whole, and why. The front-end checks the rest:

| The source delivers | The front-end |
|---|---|
| Another number of frames than the run has [pulses](../docs/guide/pulses.md) | Refuses the fragment |
| Frames that would be corrected with another memory cell's offsets | Refuses the fragment |
| A train twice | Ignores it, with a warning |
| A whole train of no known run | Keeps it for `buffer_s` if there is room, since word of the run may be late |

## Front-ends: which trigger, and when

After a slip, a module's intervals are like the others' again. So it remembers its latest uneven intervals, also from between runs. After a front-end's restart, the builder knows of a slip from the run's verdicts. No train waits for a control node.

A front-end whose IDs have jumped back, or run ahead of most, gives a train only to a builder that asks for it. If most have, the run ends.

| Step | In `src/recording/` | Does |
|---|---|---|
| Number | `sources/packet_sorter`, `burst_cutter` | Takes each frame's train from its header |
| Order | `frontend/id_order` | Holds an ID that was not due until the next train, which tells a jump from one wrong ID. If none comes, it marks the ID as needing a second module |
| Record | `frontend/step_record` | Gives the fragment its time, and its *evidence*: a few earlier trains, from which the module's rhythm can be told |
| Check | `builder/step_check` | Compares the evidence of one train's modules. The verdict and every piece carry the result |
| Follow | `control/runs/beam` | Starts, stops and sweeps runs by the IDs that front-ends report |

## Front-ends: packing

A packed fragment is a stream of bytes, which a grant can cut anywhere. Each frame in it has a header of 12 bytes, with its size and a checksum. The checksum also covers
the frame's train, module and position. If a frame fails it, the builder pulls the stream again from there.

The front-end fetches the offsets from storage, and a builder takes the run's trains only once it has them too. Until they have come, the reference is the frame before, in the same train.
In an `offset` run the differences are just what is to be stored, so the builder usually compresses and measures them as they are. If a frame does not shrink, it travels as it is, and so do the next 15.

## Live data: streams

1. A worker asks, and is dealt the oldest train that waits.
2. It pulls the pieces from their builder, or else from storage, and calibrates them. It watches the recorded devices itself.
3. Once its program is there, it *takes* the train. The coordinator agrees, unless the worker was silent for 1 s and the train went to another.
4. Its next request, or its leaving, confirms that the program had the train.

None of this enters the catalog. Workers talk to all control nodes, and carry copies of their group's state. A new coordinator has them accept it, and goes on from the newest copy.

A builder's trains are on time if none has waited `recovery.takeover_s` for storage, or is still moving `buffer_s / 2` after its trigger.

A builder keeps stored pieces until each group has had them, for at most 3 s, in an extra quarter of `builder_memory_gb` or one train.
It sends them only while its own trains are on time.

## The network: sharing a port

The window starts just under `port_queue_kib`, so it cannot overflow the queue. It grows while it is used up, from 2 senders to 16, and a lost packet halves it.

Turns go to the oldest train, and then to the lowest module. A sender that is silent for about 0.1 s loses its turn. Repair gets one only within [its budget](../docs/architecture/storage.md#background-work).

## Storage: placing pieces

Each node gets pieces in proportion to its free room, but no more than in a healthy hall unless it has shown that it has the time. Parity can shift at any train.
Moving a module begins a new file, so within a range that happens only if its node fails, is too slow or is nearly full.

## Storage: a slow node

A late node is *relieved* of its share if that leaves the busiest node less strained. If the others cannot take it all, it keeps a little less than it has shown that it can take.
It then gets *trials*, up to 8 s apart: spare pieces for which no train waits. Once it has kept up for 6 s it gets its share back, and after a relapse it must keep up for longer.

## Storage: machines and disks

Constants are kept as well as the best protected run that uses them. Nodes that are only slow are never left out if a train would then survive less.

A node with [several disks](../docs/operations/disks.md) shares its files out by itself, and to the hall a lost disk is only some lost files. If a disk fills or lags, its open files go on on another, and sealing joins the parts.
A disk counts as hung if another finishes five small writes before it has finished one.

## Storage: sealing

The placement follows where the pieces landed, so a module that moved has two shorter files:

```
module 3 landed on   3 3 3 3 3 3 3 3 3 3 5 3 5 5 5 5 5 5 5 5 5 5
its files are on     [ storage-3       ] [ storage-5           ]     one piece moves
```

Slow and nearly full nodes are sent nothing if that can be avoided, and a node that has not worked for 5 s is left out.

## Storage: repair

A placement also records where its range last settled. Nothing is deleted there meanwhile, so the range goes back for free if the node returns in time.

If a node fills up during a repair, nodes with room get the rest. A node that returns later takes its share back only if it has over twice their room.

Rebuilding one piece takes the whole train. So the nodes that have the other pieces take turns to gather them, and pass on only the result.

## Storage: losses beyond parity

- It needs answers from all nodes of the placement, so one that is cut off calls nothing lost. Other nodes, and disks that are out, are waited for until `recovery.patience_s`, and the note names them.
- A note permits no deletion. Only a node that drains gives up any part of such a range, and a file with unreadable bytes is not rewritten.
- The node looks again whenever another comes back, and at one such range every 2 s. It takes the note back once it has the pieces.

## Storage: background work

A run waits for the first sealing of its ranges, so that goes before other repair, and yields only on the links. Ledgers and constants are sent at once.

## Storage: export

Each storage node's [exporter](../docs/operations/archive.md#when-the-archive-fails) takes jobs from the coordinator. Their outcomes go into the catalog, and any may be done twice.
A range's files are *written* under draft names, fsynced, read back against the ledger and renamed. The range is then *listed* in the manifest, and only a listed range can be *freed*. A run that has ended is *closed* with its tables and descriptions.

## Storage: when storage deletes

The catalog says only what nodes held once. So before it promises, a node reads its copies of those pieces, and records on disk how far the catalog has got, lest a restart take it back to an older placement.
It promises only its own share and deletes only outside it, so two nodes never each delete on the other's word. No node asks if the range would survive less without it.

A spare piece inside a sealed module file stays, so that the file never changes under a reader. HDF5 does not show it.

## Storage: pieces that the catalog does not list

If two builders stored a train, sealing drops the loser's pieces, unless the run has had trains [in doubt](../docs/architecture/catalog.md#after-an-outage).

## Configuration: the synthetic detector

The default scene imitates an AGIPD that sees little light:

| Part | Model |
|---|---|
| Pedestal | 5200 ADU, with σ 250 over pixels and σ 40 over a pixel's frame positions |
| Noise | σ 9.5 ADU, varying by 6% over pixels. New in every frame. Gaussian out to 3.8 σ |
| Common mode | σ 3 ADU for each 64 × 64 chip and frame |
| Gain | 66 ADU a photon, with σ 5%. Pixels saturate at 16383 |
| Bad pixels | 1%: equal shares are dead, four times as noisy, and 3000 ADU high |
| Background | 0.008 photons a pixel, varying by up to half between frames |
| Hits | 0.05 to 0.4 photons a pixel more, varying likewise, and densest at row 0. All modules see the same hits |
| Hit rate | 2% of frames, and 20% in bursts of 8 trains that fill a fifth of the time |
| Inner modules | Modules 0, 4, 8 and so on get the light above. The next three get a half, a quarter and an eighth |

The scene `"crystals"` is for [`--keep spots`](../docs/guide/spots.md). Its background is 1.5 photons a pixel, give or take a half of that from pulse to pulse.
5% of its frames have 30 to 90 spots of 60 to 480 photons: 60% for 30 trains in 600, and otherwise 2.1%.

A frame depends only on `detector.seed`, `detector.scene`, its size, its module, its train ID, its position in the train, and whether the shutter is open.

## The storage nodes' folders: whose a folder is

The label of a folder that began empty in a hall with runs also notes the newest run and the time.

## Setting up a hall: what `doctor` checks

| Check | Problem | Warning |
|---|---|---|
| hosts | A name does not resolve; some nodes are on loopback and others elsewhere | This machine has half the control nodes of a hall of several machines |
| secrets | They are damaged or unreadable, or lack the rank that this machine needs | There are none yet; other users can enter their folder |
| programs, inputs | etcd or NATS is missing; a replay file or device group is unusable | |
| ports | One is in use | They overlap the kernel's range for outgoing connections |
| sockets | | The kernel refuses the TCP options that [protect the switch](../docs/architecture/network.md#sharing-a-port), or `net.ipv4.tcp_rmem` is too small |
| packets | The socket buffers or the MTU are too small for a [UDP detector](../docs/guide/detectors.md#jungfrau-packets) | |
| clock | A running node's clock is more than 0.5 s off the others | It is not synchronised, in a hall of several machines |
| redundancy | | The hall [would not survive](../docs/operations/survival.md) the loss of one of its machines; the control nodes fall short of `survive`; a machine with most of the storage nodes has fewer `disks` than nodes |
| disks | One of `hall.disks` is not mounted, has failed, hangs or is somebody else's | Two are one file system; one is full, slow or leaving |
| disk room | | Less than 10 minutes of beam that does not compress; a tmpfs |
| disk speed | It cannot write | Slower than that beam; a sync takes over 50 ms. Not measured while nodes run |
| memory | The front-ends' buffers do not fit | The nodes' limits add up to more than there is |
| open files | | The hard limit is below 4,096 |

## Security: stray connections

| Port | A caller is dropped unless | Most connections | Size limit |
|---|---|---|---|
| node | It proves its rank within 2 s | 256 that have not yet; then the oldest goes | 144 bytes until then; afterwards see [the wire](../docs/architecture/network.md#links) |
| console, metrics, etcd relay | It sends a request within 5 s, and then one every 30 s | 512 | Header 8 KiB, body 256 KiB |
| camera stream | It has its image within 5 s | 64 | 256 bytes |
| NATS | It finishes TLS within 2 s, and logs in within 3 s | 4,096 | 64 MB a message |
| etcd peers | It sends something within 5 s | No limit of its own | etcd's |

## Running a hall: device servers

For the copy, the servers have equal shares of 1 MB a second, or about 10,000 settings, after a burst of 5 MB. Readings for which no command waits get a tenth of that.

## Several disks

A new file goes to the one of its node's disks that would write it soonest, and of equals to the emptiest.

## Recording a real detector: trigger times

With no timestamps, a hold-up looks like a pause. So a train that comes off the beat by over half a period, and 5 ms, is doubtful. So are the next, until they have kept to `train_rate_hz` for two periods, and 20 ms.
If they catch up with the old beat within 0.25 s of the first, and an eighth of `buffer_s`, they get their times from it, to within a period. Otherwise they keep those of their arrivals.
A delay that stays, or changes by under a quarter of a period with each train, goes unnoticed.

## Architecture: further sources

A run records each [further source](../docs/guide/sources.md) as a *track*: a run of one module with its own verdicts and files, which starts, stops and is deleted with its run (`src/recording/catalog/tracks.h`).
The source's program is its front-end and builder in one. It sends each train's piece and parity to storage, and proposes the verdict. The coordinator calls a train missing once it is late, and no program reports that it holds it.

## The network: links

| Case | What happens |
|---|---|
| The peer's machine stops answering, in either direction | The link is down within 3 s. It is dialled again every 0.1 to 0.35 s |
| A full port holds packets up | A call may take 5 s. A silent link stays up, for up to 10 s, while its machine is heard on another |
| The peer's process is paused | The link stays up |
| The peer sends messages, but takes none of the payload that waits for it | The link is reset after about 2 s, and its transfers go on over a new one |
| The peer has another protocol version or name, or is not in this node's configuration | It is refused, and both logs say why |
| A message is over 16 MiB or its payload over 1 GiB; from a client, 1 MiB each | The link is broken |
| 64 MiB of messages or 2 GiB of payloads wait to be sent | The link is broken |

## Recording: while the run is recording

All of a folder's DA01 files have the same keys, types and widths, and so have its DA02 files. If new trains need others, as for a new region or a longer array, those files are joined at once.

## Security: a hall on one machine

| What | Guard |
|---|---|
| Nodes, console, metrics, camera streams, bridge | The caller's user |
| NATS | A password, new with each start of its node, which that node tells only the hall's users |
| etcd | It listens on Unix sockets in a private folder under `$TMPDIR`, `/tmp` or, failing both, its node's folder. Its node passes on only what the owner or root sends to etcd's ports |
| The nodes' folders | Each node closes its own to group and others. With `users` it leaves their modes alone. Fetched and exported files go by the umask |
| A node's lock | A name that a stranger holds counts for nothing |

## The storage nodes' folders: damage

A damaged file takes its `.log` name again, serves its intact pieces, and is sealed anew once the rest are rebuilt. Two copies of one file, as from a backup, are merged.
