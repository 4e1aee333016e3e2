# The full rate on one machine

## The problem

The hall at its true size should take 7.38 GB/s on 32 cores, at half the peer's CPU. It does neither.

## What was measured, in order

| Step | Run | Result |
|---|---|---|
| The fast encoder and zero-copy sends are in | 10 Hz, 12 s | 48, 18 and 18 of 120 lost; 3.5 to 3.9 CPU-s/GB |
| Working memory is brought in at start-up; storage's memory halved | 10 Hz, 8 s | None lost; 2.5 CPU-s/GB. Half of the profile was one loop of the hit finder that was not vectorised |
| That loop fixed | 10 Hz, 8 s | None lost, p99 15 s; 2.0 CPU-s/GB. 48% of the profile was the kernel zeroing new pages. The disk took 1.7 GB/s of the 3.8 needed |
| A rate that the disk kept up with, on a busy machine | 4 Hz, 9 s | p99 0.87 s; 1.15 CPU-s/GB, against 1.78 for the peer in an earlier run |
| A fresh machine, three runs each | 10 Hz, 15 s; 4 Hz; 2.5 Hz | As in `docs/performance.md`: trains lost at 10 Hz, and CPU level with the peer's |

## Why

The virtual machine gives free memory back to its host. Touching 2 GB of huge pages cost 3.6 s per
GB the first time and 0.04 s straight afterwards. So a slow disk is expensive twice: each GB of
backlog in the builders needs new pages, and zeroing those takes the cores that pull trains.
Front-ends then overflow, and whole trains are shed, as they should be.

Leaving page zeroing and the source out of the third profile gives about 0.8 CPU-s/GB. That is an
estimate from samples, not a result. In the 4 Hz profile the kernel took 43%, of which copying was
only 7%; the rest is per-packet work and wake-ups.

## Wrong guesses

- **The builders' memory would absorb a 15 s run whatever the disk did.** It did for 8 s.
- **Bringing in one train's buffers would end the faults.** It stops after 5 s, and a builder that
  gets a second train before the first is stored needs more.
- **The 1.15 would repeat on an idle machine.** It came out at 2.0 to 2.8, with the builders' share
  doubled. In those runs most trains were their builder's first corrected one, while the peer is
  measured after warming up. That may be the cause, and it has not been tested.

## One builder across a switch

The two tests that kill one of two builders at the hall's size shed a quarter to a half of their
trains, also on an idle machine. The survivor's loop thread is at 100%, with 60% of its samples in
the kernel. It has 32 KB grants over veth without segmentation offload, so it pays for every packet
and every grant. Machine load was the first guess, and was wrong. Encoding on a second thread, or
fewer and larger grants, are the obvious things to try.

## Not tried

A warm-up for `bench/record` like the peer's; runs on tmpfs; a search for the highest rate; grants
of more than 1 MiB between local processes; computing parity while the pieces are in cache; and
the takeover delay against false takeovers under CPU noise.
