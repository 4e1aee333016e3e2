# Credentials

A hall of several hosts had every port open to anyone. It needed three ranks that servers enforce, with
no cost for each byte of detector data, and without breaking halls that are started from a shared folder
with nothing but a TOML file. The figures are in [measurements.md](measurements.md#credentials).

## Links: a signed challenge

| Option | Why not, or why |
|---|---|
| TLS on every link | Ends zero-copy sends, and adds a cipher to 7.4 GB/s at each of four ends. Not built or measured |
| HMAC with a key for each rank | Whoever can check a proof can make one, so any observer could answer as a node to the others |
| **A signature from each end** | Nodes hold only the clients' public keys. The same keys serve TLS and the console's tickets |

Recording costs the same within the noise: 2.20 against 2.24 CPU-s/GB, and 2.42 against 2.53 in an earlier
series. The price is that nothing after the handshake is protected.

The caller proves itself first, so a stranger gets no signature. Each end sends an ID of its secrets before
any proof. Without it, a hall with two sets of secrets would look like a network fault.

## Three self-signed certificates, not one authority over all

etcd admits any certificate that its authority has signed, so an observer's would have opened it. The
node's certificate is the only authority, and the two clients' are self-signed and can sign no others.
etcd trusts one of them, and NATS all three. Nodes certify their own servers at each start, so a host can be
replaced without new secrets. The cost is that every host holds the authority's key.

## NATS subjects

There were two channels, `command` and `data`. Keeping observers off `command` was not enough. On `data`
they could have sent a server a `Conflict`, or sent an operator a false `Answer`, or made a server do so by
naming the operator as the sender of a `Get`. So the channel now follows from the contents and from the
sender's name, and receivers work it out again.

## Who makes the secrets

| Rule | Shared folder | Separate machines |
|---|---|---|
| Only `init` | Needs an extra step | Clear |
| The first node, if every host is local | Fails in namespaces, where no other host is | Clear |
| Only control-0's host | Depends on the order of starting | Clear |
| **The first node, unless another already listens** | Works | The second host fails at once. Hosts that start together split, and say so |

## What went wrong

- Clients send a `Report` to get a `ControlBeat`. The first list of their messages lacked it, and the fault
  tests could not show that, since they run with a node's credentials.
- A refused `call` crashed as it exited: OpenSSL's exit handler ran while a broker link's thread was using it.
  After the handler was turned off, 200 such short commands in a row ended properly. A Python process that
  has started OpenSSL before still has the handler.
- `set` took 136 ms against 38. The guess was a retry after 100 ms. `strace` showed the time going before the
  first `connect`, where nats.c reads the system's authorities, and it did so again for each retry.
- etcd 3.4 left silent connections to its client port open for the 10 s that the test waits, while its peer port
  dropped them. The port moved to loopback, and the few calls between hosts go through a relay.

## The Karabo bridge

The bridge holds an observer's credentials, and served every user of its machine, or with `--bind` of the network. Stock clients take
an address and nothing else.

| Option | Against it |
|---|---|
| ZeroMQ's CURVE | The Python client could be given a prepared context, but programs that make their own could not |
| A Unix socket in a private folder | The stock client documents only TCP, and every script would need a new address |
| **Loopback TCP, with the peer's user looked up by `sock_diag`** | Linux only, and no use between machines, where a bridge of one's own or ssh serves. Chosen: clients stay as they are |

I built only the last.
