# An independent checker

**Problem.** A test that reads data back with the system's own decoder passes when encoder and decoder share a mistake, and a test
that asks the system whether it lost anything believes it. So `python/trainline_check` was written from the command-line contract
before the system ran. It keeps what clients were told, and reads files with plain h5py. `tests/system/test_judge.py` doctors an
honest record in 31 ways, and each must be caught under the right promise.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| What is the truth for pixels? | The synthetic source, regenerated; replay files written by the checker | Replay in the tests: a separate NumPy model, new for each test session, with hot modules, bursts of hits and values that only survive if the subtraction wraps. `bench/record` defaults to the synthetic source, whose frames never repeat. The limit of replay is that a train swapped with one 11 IDs away has the same pixels, so one test uses the synthetic source too |
| When is a train saved? | The ledger's `decided_at`; when `ledger --follow` printed it | The second. It is on the checker's clock, so the system cannot flatter it |
| How do parallel halls avoid each other? | Port ranges; a network namespace each | Namespaces where there is root, since only six ranges of 2,000 fit between 20,000 and the ephemeral ports |
| How is a link cut? | 127.x addresses with nftables; a namespace for each victim on a bridge | Namespaces. etcd's peer connections always come from 127.0.0.1, so addresses cannot tell who sent them. It also makes the hall use its byte grants, as between real hosts |
| Which builder is struck? | A fixed one; one that is working | With 40 builders a fixed one is idle nearly always, and a 3 s pause misses its turn one time in four. The rig polls each builder's CPU clock and strikes the one that has just begun a train |
| What is "capacity" in the overload test? | What the CPUs manage; a link cap | A cap with `tbf`, since it is known beforehand and the same on any machine. A 5 MB/s cap carried 4.99 MB/s and a 60 MB/s cap 59.9 |
| How is power cut on one machine? | Kill every process; a preloaded library that holds writes back; an ext4 image for each node, shut down without flushing its journal | The images. A kill leaves the page cache intact, so it passes with no fsync at all, and etcd, being Go, ignores preloads. With fsync turned into a no-op, all 6 tests of `test_power_cuts.py` fail. Each cut also checks that an unsynced write of its own is gone. Not modelled: a disk that loses or reorders what it has taken in, which the simulator's disk does |
| How does a builder come to hold 20 half-assembled trains at 10 Hz? | Cut off a front-end; stall storage; set one front-end's clock 5 s back | The clock. A silent front-end is given up after 2.3 s, when two builders have 12 trains each, and trains that wait for storage are whole. A front-end that keeps answering "later" is waited for |

## Failures that came from the machine

Three tests of the small profile failed within one minute, at a load of about 100, while other halls shared the disk. In each, the
control nodes' logs show etcd without a leader, though no control node had been struck. Twice `run stop` took 3.1 and 5.6 s against a
limit of 2 s. Once a start took 3.5 s to commit, and the run's first 7 trains had left the buffers before any front-end heard of them.
That last is a real limit, and is now in `docs/promises.md`. A stalled disk is the likely cause, but was not measured.
