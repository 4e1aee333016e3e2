# Every local user had full control of a hall on one machine

A model that tested the guards found it. Any user could move motors, delete runs and write to etcd through the loopback ports, read the stored files, and
bind a node's lock name, after which the node would not start.

| Option | Against it |
|---|---|
| Credentials, as with several hosts | Every `http://` address, `curl` line and copied file of the owner's breaks, and etcd's members change their URLs |
| Unix sockets for everything | Browsers, Prometheus and NATS 2.9 need TCP |
| **Ask the kernel whose socket is at the other end** | Linux only; etcd and NATS cannot ask. Chosen: the owner notices nothing, and no stored address changes |

- **NATS** gets a password, which a guarded port hands out. A file would not reach a copy of the configuration or `hall.users`, and a proxy would carry every device update through the control node.
- **etcd** listens on Unix sockets behind a gate in its node, which costs each of its messages one more hop. The first plan was to unlink the sockets and keep them by descriptor. But etcd's HTTP gateway
  calls its own socket by name. Left in `data_dir`, they would break copies of it, so they are in a temporary folder. If that is removed, etcd is restarted.
- **A closed socket** is reported as root's, so a caller could have sent a request and hung up. A socket with no inode is nobody's.
- **Callers check too**, or a stranger on a dead storage node's port would be sent frames.
- **Locks** stay in the abstract namespace, so that a deleted folder hides no process. A name that a stranger holds is passed over for one with a random ending.

`tests/system/test_local_users.py` shows each with spare user IDs.

Not fixed: a stranger can take a free TCP port, and etcd's own calls to a peer's port are not checked. That needs TLS between members, and so new peer URLs for every existing hall.

## A new user needed a restart

Known issue 3.14, which a model found. Each server had copied `hall.users` as it started. They now read the list that `reload` renews, and the console restarts with it.
Removing a user still takes a restart, since that user has the broker's password. `test_a_user_who_is_added_while_the_hall_runs_is_admitted_by_a_reload` shows both.

## Still open: a free port

A model looked at known issue 3.10 again, and changed nothing. Linux lets any user bind a free port above 1023, and only a process that stays could hold it, which `trainline node` and systemd's units do not have.
The other members' calls could be led through their own gates only with other peer URLs, which every existing hall has stored. `test_known_local_users.py` shows that half.
