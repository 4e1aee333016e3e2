# One benchmark for many hosts

## The problem

The figures from separate machines were put together by hand: start each node, run `bench/remote`, and measure TCP with
another tool on another day. The peer could not run across machines at all. Links differ by a factor of two between sets of
machines, so only figures from the same machines and the same hour can be compared.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Who starts the programs? | The same command runs on every host, and follows the plan on its own command line. Hosts exchange only barriers and results | One host that starts the others over ssh, or through an agent. That needs accounts, or is a remote shell with no lock on it |
| How does a host come back after losing power? | It runs the same command. The client remembers every barrier, so the host passes the old ones at once and finds its place | A second command only for restarts, which would repeat the configuration |
| Where are pixels checked? | On the storage hosts, after `verify`. The client judges the files' indexes against the ledger | `fetch` to the client. A 20 s run is 64 GB: minutes on one link, and more than its disk holds |
| Where do the checkers get the offsets? | Each fetches a run of one train | Reading the constants' files, which would tie the check to the stored format |
| What sends plain TCP? | Python threads, with one system call for each fragment. On loopback they moved over 40 Gbit/s | iperf3, which cannot make the hall's pattern |

## Wrong guesses

- **The old test for a flat time to saved was unfair to the peer.** It wanted a median under 2 s, and on these links the peer's is 2.2 s
  at any rate. Across hosts only growth counts now. Growth is taken from the second quarter of a run, since the first trains find the links empty.
- **A small hall is no model of a large one when the path limits each flow.** With 4 front-ends and 10 builders every node has the hall's
  load, but each flow has four times as much to carry. There the peer fell behind at 7 Hz, which it held on the whole hall.
- **Plain TCP first sent all parity to the same nodes.** With 8 storage nodes that gave three of them 3 pieces of every train, and a ceiling of 4.6
  GB/s, which would have flattered Trainline. Parity now goes round, as in a hall.
