# Finding a node's process

`down` must stop a node that cannot answer, `status` must give its pid, and a node must never run
twice. The fault tests pause nodes, kill them, and delete or swap their folders, and people delete
`data/` before they remember `down`. So the pid cannot come from the node, nor from its folder.

## Options

`alternatives/clients/finding_nodes.py` tries four ways. The times are for one look-up, from Python, on a
machine with about 380 processes.

| Way | Paused | Folder deleted | Started with a relative path | Killed, not yet reaped | Time |
|---|---|---|---|---|---|
| A pid file | right | wrong | right | wrong | 30 µs |
| A lock file, read with `F_GETLK` | right | wrong | right | right | 20 µs |
| Command lines in `/proc` | right | right | wrong | right | 8,700 µs |
| An abstract Unix socket, read with `SO_PEERCRED` | right | right | right | right | 18 µs |

A pid file can also name a stranger once the pid is reused, and neither it nor the scan is a lock.
The socket is both lock and directory, and it is cheap enough that `down` asks for every name a hall
could have, which finds nodes that were since removed from the configuration.

## What it costs

- The name belongs to a network namespace, as the ports do. Two namespaces that share a folder can
  run the same node twice, as two machines sharing it over NFS could.
- Abstract names have no permissions, so another user of the machine could take one and keep a node
  from starting, as they could with its port.
- Each look-up of a paused node stays in its backlog. After 4,096 of them the node is not found until
  it wakes, although its supervisor still stops it.

## Starting

A killed process keeps its lock and ports until the kernel has freed its memory. So `up` does not
decide once what is running: it looks again in every round of its wait, and gives a busy port 2 s.
Two supervisors may start the same node; the loser exits with 3, and its supervisor lets it go.

The first plan stopped everything when one node failed to start. That would let one broken disk keep
a machine's other nodes down, so they now stay up and the exit code reports the failure.

etcd and NATS get a parent-death signal, so a killed control node leaves no orphans to search for.
The signal follows the *thread* that forked, which is why each has a keeper thread.
