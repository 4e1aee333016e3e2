# The one-machine figures of 0.2.0

The figures in `docs/performance.md` are for 125bb62 against f3bd1d3. Three alternating rounds were planned, and two fitted the time.
The machine turned out to be a Zen 3, so nothing was measured with AVX-512. Its CPUs waited for the host's for 913 s in the first round, and 24 s in the second.

To save time, both scale models and the repair benchmark ran at once under `taskset`. That was a poor choice for repair: its p99 with no job was 1.0 to 1.7 s,
against 0.16 s in [yielding.md](yielding.md), and the runs cannot tell whether the neighbours or the program caused it. Its limit of 200 s was also too short for a refill beside a run.

Not explained, since no traces were kept:

- Full-size trains at 2.5 Hz had a p99 of 2.2 to 4.6 s, against 0.7 to 1.4 s for f3bd1d3, and took 1.63 CPU-s per GB against 1.30 in the quiet round.
- With bright frames and one storage link at a tenth of its speed, the scale model made 96 extra attempts for 100 trains, and its median was 5.3 s.
- One train took 2.7 s when a builder's link was slowed, with no second attempt.

## After the stall was mended

The slow trains above came from [a window below one segment](stalls.md). Against f3bd1d3, in three alternating runs on a Zen 3, 1a3a212 had the lower p99 in every pair.
Its median CPU was 8% higher at 2.5 Hz and 3% at 10 Hz, both inside 0.1.0's range. Its `fetch` was 15% slower at both rates.

Where the CPU goes, from a profile of 14.8 GB on a busy Zen 5, in CPU-s per GB:

| Work | Measured | Floor |
|---|---|---|
| Writing to a tmpfs | 0.39 | Little with direct I/O to a disk |
| Unpacking, measuring, compressing, parity and checksums | 0.31 | About that: no pass is over 0.11 |
| The loops of builders, storage and front-ends, which move 0.93 GB for each | 0.42 to 0.51 | 0.28, at the 0.30 for each GB of [a bare link](transport.md#copying-against-zero-copy-sends) |
| Packing | 0.15 | About that |
| Control, at 2.5 Hz | 0.10 | 0.04 at 10 Hz |

I had suspected that builders no longer work on a frame in the receiving thread's cache. The pass that first touches it takes 0.02 in all, so that was not built. Nor were more compute
threads, which would save time but no CPU.

Side by side on that machine's disk, with 10 builders and 12 trains, Trainline took 1.01 and 0.94, and the peer 1.78 and 1.68: 56% to 57%, where the aim is half.

At 1,000 trains a second the cost is spread as thinly as [before](fast-trains.md#what-is-left). Reading the clock once for each message, and sparing fifteen front-ends the choice of a builder,
aimed at 0.06 in the profile. No gain showed in the total.

## The figures of 0.3.0

They are for 22c62b6 on a Zen 3. The peer's and the reader's are for be9219a. Only two pairs at 2.5 Hz and one at 10 Hz fitted the time, where three of each were wanted.
The scale model was stopped after 290 s, before its last cases.

CPU per GB is now 5% to 8% below f3bd1d3's, though nothing was changed to that end but the chunk index. The spread between machines is as large. An earlier pair gave 2.14 against 1.56,
with storage at 0.85 against 0.43. Trainline was the first there to touch the fresh machine's memory, which probably explains it. The later machine had 90 GB touched beforehand.

A profile of 1,000 trains a second on the Zen 3, in CPU-s per GB, of 3.34 with the profiler:

| Thread | Cost | Largest parts |
|---|---|---|
| Builders' compute | 0.81 | Literal codes 0.25, signs 0.08, parity 0.07, splitting 0.06, unpacking 0.05, measuring 0.04 |
| Builders' loops | 0.65 | Splicing 0.13 |
| Storage's loops | 0.45 | The kernel's copy 0.07 |
| Storage's writes | 0.42 | Copying small pieces into pages 0.07, opening and looking up files 0.07 |
| Front-ends' loops | 0.40 | Splicing 0.09 |
| Packing | About 0.3 | |
| Control | 0.27 | |

Three runs without it took 3.06, 3.07 and 3.22. The busy Zen 5 took 2.2 to 3.1. There `malloc` was about 0.17, but neither mimalloc nor a larger thread cache gained
anything that the noise would show. Reaching 2.5 still needs [one transfer for a bunch](fast-trains.md#what-is-left), which was not built.
Half of the peer's 1.93 would leave about 0.2 beside the per-pixel passes, which is less than plain TCP needs.

Not explained, since no traces were kept:

- With a builder's link slowed, the slowest train took 0.96 s in a run with a second attempt, and 1.85, 1.78 and 2.01 s in runs with none. Probably the train was already in,
  and left by the slow link. A copy is made only as late as is safe for the buffer.
- While an emptied storage node was refilled at 85% load, the median time to saved was 0.71 s against 0.125, for 212 s.

## After 0.3.0

The full-size figures are for 905fe2e against b9712be (0.3.0), in three alternating pairs on an idle Zen 3, with 90 GB touched beforehand. The first ran etcd 3.5.37, and 0.3.0 ran 3.4.23.
The median CPU per GB is 3.8% higher, inside 0.3.0's range. But that range is wide only through its first run, in which the CPUs waited 9.8 s for the host's.
In the two quiet pairs, with waits of 0.3 to 1.2 s, 905fe2e took 3.8% and 5.2% more: storage 0.505 and 0.484, against 0.463 and 0.459. So a small regression is not ruled out.

The figures that these replace were from runs of 8 s: 1.59, 1.73 and 1.75, alternating with 0.1.0's 1.54, 1.58 and 1.66.

The peer was not measured, and 1,000 trains a second only once, with no run of 0.3.0 beside it. A first try ran out of time in its builds:
0.3.0 took 188 s on 32 cores, and 905fe2e with the peer had not finished bitshuffle after 330 s. Both versions at once, without the peer, took 314 s.
That left no time to repeat [the comparison with the baseline](baseline.md).
