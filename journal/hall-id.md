# Telling two halls on the same ports apart

## The problem

A hall on one machine has no secrets, and clients found it by its ports alone. Five commands checked whether the processes on the ports were
their own, through the lock names. `drain`, device commands and Python did not, and reached the other hall.

Three kinds of client must still work: a copy of the hall's file in a folder with no data, a container that mounts the hall's folder under
another path, and clients on other machines. The last have secrets, which already carry an ID.

## Options

Weighed by reasoning; only the last was built.

| ID | Fails when |
|---|---|
| The catalog's identity | A client has no way to know which one to expect. It is also unknown while the control nodes recover |
| A random ID in the TOML | The file is copied to make a second hall. Files that exist have none |
| A random ID in a file in `data_dir` | `cp -r` copies it. Deleting `data_dir` or mounting a disk over it splits the running hall, and `status` can no longer say so |
| A hash of `data_dir`'s path | A container has another path |
| **All of: the path, the folder's inode, and an optional `hall.id`** | See below |

The listener states all three. The caller accepts the same path or the same folder. Failing that, it accepts only if it has no folder
of its own for that node and the IDs are equal, which is a copy of the file. Nothing is stored, so halls from the last release need no
migration, and it works on a full disk. Only the caller checks, because every link has one.

The rule looks at the called node's folder and not at `data_dir`, so that nodes of one hall may have different `data_dir`s on one machine, as the
device tenure tests do.

`up` makes the nodes' folders before it tries the ports. A second hall that fails to start is thus known as a second hall from then on.

What is left: a hand-written file with no `id` that has never been started is the same as a copy. It reaches the hall, and `status` says that it is taken for a copy.

## NATS

The broker's name carries the fingerprint. nats.c 3.4 does not show the name, so a link reads the greeting over a connection of its own before it
connects. Putting the ID in the subjects would have been simpler, but a copy of the file does not know it, and a wrong one gives silence instead of a message.
