# Changing the nodes of a running hall

Shifts last 12 hours, so a hall that must go down to gain or lose a machine loses beam. At first only
a spare that was listed from the start could join. "Draining" a storage node meant stopping it, which
left its runs without redundancy until the others had rebuilt its share from parity.

## Where the list of nodes lives

| Option | For | Against |
|---|---|---|
| In the catalog | One agreed list; no copying | Two sources of truth: a node needs the file to find the control nodes at all, and device servers and device clients have no catalog. It changes the stored format |
| Nodes watch the file | No command | An editor's half-written file is a valid configuration: an empty one is the full hall on loopback |
| **Each node reads its own file when told** | One source. An operator's key cannot point nodes at a host that their own file lacks | The file must be copied first. `reload` compares fingerprints and names the nodes that lag |

Only the last was built. Nothing safe depends on agreement about the list: front-ends that count
builders differently cause a second attempt, and the verdict picks one.

A node's socket loop, broker links and etcd keeper each own a copy of the configuration on a thread
of their own. They share one small board, and each adopts from it at a moment that suits it.

`up` reloads by itself. Without that, a node that moves to another host dials the control nodes, is
accepted by name and looks ready, while the builders still call its old address.

## A new storage node in a run that has begun

A module's home is `module mod storage`, with the count from the run's start. Taking the new count
instead would move nearly every piece of every old range at its next repair. So homes stay, and a home
is capped at `ceil(modules / nodes)`. That cap cannot bind on any subset of the first nodes, so every
stored placement has the layout that it had. With 16 modules, a ninth node moves no module and takes
the parity.

## Drain

The order lives in the node and in a mark in its folder, not in the catalog. A replacement with an
empty disk is then in service without a further command.

A draining storage node still accepts pieces. Builders and the placer merely prefer the others, so a
failure during a drain of a three-node hall costs no train. It counts as drained when its shelf is
empty, because the rule for deleting a range is already "the catalog shows that others hold all of
it". No second argument about safety was needed.

A control node stops its etcd and then has another member remove it, as it already does at each
restart. If the others have no quorum it votes again from its disk. A dead member cannot do that, so the
members that a reload drops are removed by those that remain.

## Under systemd

The units were first of type `simple`. Booting them in a container showed that `systemctl restart`
returned before the node was ready, so a loop over the control nodes could have two out of the quorum at
once. With `Type=notify`, that loop over 3 control nodes, 3 storage nodes and 4 builders took 6 s, and
63 of 63 trains were complete.
