# The one-machine figures of 0.2.0

The figures in `docs/performance.md` are for 125bb62 against f3bd1d3. Three alternating rounds were planned, and two fitted the time.
The machine turned out to be a Zen 3, so nothing was measured with AVX-512. Its CPUs waited for the host's for 913 s in the first round, and 24 s in the second.

To save time, both scale models and the repair benchmark ran at once under `taskset`. That was a poor choice for repair: its p99 with no job was 1.0 to 1.7 s,
against 0.16 s in [yielding.md](yielding.md), and the runs cannot tell whether the neighbours or the program caused it. Its limit of 200 s was also too short for a refill beside a run.

Not explained, since no traces were kept:

- Full-size trains at 2.5 Hz had a p99 of 2.2 to 4.6 s, against 0.7 to 1.4 s for f3bd1d3, and took 1.63 CPU-s per GB against 1.30 in the quiet round.
- With bright frames and one storage link at a tenth of its speed, the scale model made 96 extra attempts for 100 trains, and its median was 5.3 s.
- One train took 2.7 s when a builder's link was slowed, with no second attempt.
