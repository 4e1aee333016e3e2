# The figures of 0.7.0

This is every run behind [the performance page](../docs/performance.md), which defines the cases. Each series had a 32-core AMD EPYC virtual machine to itself, and ran the two versions three times in turn. Cells give the three runs in order. CPU is in CPU-s/GB of input.

## Beside 0.6.0

Commit d9532714, which has the release's code, against f0080956, to memory. The machine's processors waited for the host's for at most 13 s in each round of 300 s.

| Case | CPU | 0.6.0 | p99 (s) | 0.6.0 |
|---|---|---|---|---|
| One JUNGFRAU | 2.81, 2.83, 3.10 | 5.00, 5.80, 4.76 | 0.20, 0.21, 0.26 | 0.66, 1.28, 0.44 |
| Over TCP | 3.16, 3.33, 3.08 | | 0.14, 0.22, 0.15 | |
| The hall | 1.57, 2.05, 1.78 | No result in 150 s, 1.72, 1.70 | 0.35, 0.44, 0.41 | 0.84, 0.69 |
| Over TCP | 1.94, 2.10, 1.87 | | 0.43, 0.44, 0.44 | |
| 18 JUNGFRAUs | 2.47, 2.61, 2.64 | 3.04, 3.12, 2.88 | 0.037, 0.044, 0.038 | 0.19, 0.20, 0.19 |
| Tiny, 2 kHz | 13.4, 14.5, 14.7 | 31.0, 32.3, 32.3 | 0.057, 0.060, 0.050 | 0.23, 0.24, 0.24 |
| 10 kHz, a builder killed | 6.18, 6.50, 6.13 | | 0.074, 0.081, 0.073 | |
| 40 kHz | 5.00, 5.24, 5.04 | | 0.20, 0.20, 0.20 | |
| Two JUNGFRAUs with kills, sent at 1,850, 1,670 and 1,893 Hz | 3.09, 2.96, 2.77 | | 0.82, 1.08, 0.51 | |

0.6.0 lost 122, 44 and 68 of the JUNGFRAU's 20,000 trains. The delay grew in the first run of two JUNGFRAUs.

By role, in the first round, and the second for 0.6.0's hall:

| | Front-ends and intake | Builders | Storage | Control |
|---|---|---|---|---|
| One JUNGFRAU; 0.6.0 | 1.01; 0.84 | 0.24; 2.20 | 1.20; 1.59 | 0.37; 0.37 |
| The hall; 0.6.0 | 0.74; 0.32 | 0.26; 0.83 | 0.51; 0.51 | 0.06; 0.06 |
| Tiny, 2 kHz; 0.6.0 | 6.8; 8.6 | 1.4; 8.0 | 2.6; 9.7 | 2.6; 4.7 |
| 40 kHz | 3.01 | 0.64 | 0.92 | 0.44 |

With all builders on one core, 20 kHz saved 13,410 and 18,020 trains a second and lost none, since the buffers took the rest. 40 kHz saved 11,060 both times, with 1,024 and 3,072 of 600,000 partial. The first round's run had not ended after 70 s. So the builders' capacity is at least 18,000, and they save at most 61% of it at 40 kHz. Before [the work on overload](overload-with-blocks.md), one run had saved 4,700.

## Beside the baseline and the peer

The same commit against [the baseline](baseline.md), d2bbf1b, on the machine's disk. The machine was quiet.

| Case | CPU | The other's | p99 (s) | The other's |
|---|---|---|---|---|
| `bench/record --seconds 10`, against the baseline | 3.14, 3.09, 3.13 | 8.24, 6.84, 7.18 | 0.036, 0.037, 0.041 | 0.41, 0.27, 0.31 |
| 18 JUNGFRAUs, against the peer | 2.61, 2.37, 2.75 | 2.73, 2.56, 2.87 | 0.045, 0.040, 0.047 | 0.033, 0.032, 0.035 |
| One JUNGFRAU to memory, sent at 2,403, 2,389 and 2,187 Hz | 9.91, 2.75, 3.00 | | 5.6, 0.59, 1.1 | |

In the last row's first run, storage took 7.3. That was the first to touch so much of the machine's memory, which is my guess at the cause.

## Reading, beside 0.6.0

Commit ac4fcffc, on a quiet machine, in GB/s. Each figure is the best of three reads.

| `open_run` | Now | 0.6.0 |
|---|---|---|
| One core | 1.81, 1.74, 1.60 | 1.75, 1.74, 1.77 |
| Eight cores | 8.96, 8.09, 8.43 | 9.16, 9.37, 8.52 |
| Calibrated, one core | 1.55, 1.45, 1.30 | 1.49, 1.50, 1.48 |
| Calibrated, eight cores | 8.11, 7.47, 8.16 | 7.54, 8.38, 7.40 |

`bench/archive speed --storage 8 --slower disk` gave no result within the 75 s that I allowed it, with either version.

Two JUNGFRAUs with kills ran three more times, with eight cores set aside for the senders. Those reached only 1,613, 1,558 and 1,680 Hz, so cores are not what they lack. All trains were complete, and pixels were not checked. The first run fell 7 s behind, and the others had a p99 of 1.1 and 0.9 s.

## On a disturbed machine

Commit 1d62cf17, before the last fixes, on the disk unless stated. The processors waited for the host's for 112, 1,202 and 155 s in rounds of 306, 452 and 421 s. No run with a result lost a train.

| Case | CPU | p99 (s) |
|---|---|---|
| The hall at 2 Hz for 8 s | 1.78, 2.35, 2.63 | 7.5, 0.67, 8.0 |
| Over TCP | 1.50, 3.65, 2.30 | 0.34, 8.6, 0.65 |
| 0.6.0 | 2.68, 2.64, 2.47 | 11, 1.1, 4.0 |
| The peer | 1.89, 3.09, 2.22 | 0.74, 2.1, 0.85 |
| 18 JUNGFRAUs for 6 s | 2.32, 5.04, 3.43 | 0.04, 3.5, 0.29 |
| Over TCP | 2.60, 6.01, 6.34 | 0.04, 4.9, 3.7 |
| The peer | 2.62, 4.38, 4.43 | 0.03, 0.29, 0.13 |
| Four inputs at 20 Hz on six cores, over TCP, with no parity, to memory | 1.24, 1.53, 1.52 | 0.20, 0.90, 0.84 |
| One JUNGFRAU to memory, sent at 2,522, 1,759 and 1,734 Hz | 2.89, 4.66, 3.69 | 0.61, 2.5, 1.7 |
| As `photons` for 15 s, sent at 2,572, 1,910 and 2,026 Hz | 1.68, 2.34, 2.22 | 0.71, 1.8, 2.0 |
| Six JUNGFRAUs as `photons`, sent at 1,079 Hz | 2.26, and twice no result in 100 s | 0.62 |

## What each change gained

| Change | Gain | Measured |
|---|---|---|
| The socket's buffer | No lost frames, where 0.6.0 loses some | [By itself](socket-buffer.md) |
| Encoding once | A JUNGFRAU's builders fell from 2.2 to 0.4 over TCP. The hall's work only moved to its front-ends | [By itself](after-encoding-once.md), and by role above |
| Shared memory | 0.17 of a JUNGFRAU's builders, and about 0.1 of the hall's | By itself, against the rows over TCP. The totals differ by less than their runs do |
| Blocks | 56% of the CPU of tiny trains at 2 kHz, and rates over 3 kHz | Only together with the others. [Their entry](blocks.md) has the trials |

## What stands in the way

- **A JUNGFRAU's CPU of 1.0.** [The floor of this design](cpu-of-a-train.md#the-floor) is about 1.4, counted in passes through memory, so 2.8 is twice the floor. Storage writes 1.42 bytes for each byte of input, since one module's parity is a second copy, and memory as a disk charges for each new page. On the real disk, 18 modules' storage takes 0.6 to 0.7. Control takes 0.8 of a core.
- **Half the peer's CPU.** For 18 JUNGFRAUs, the front-ends' correction and deflate cost 1.2, which is already 45% of all that the peer needs. Storage and control add 1.0. Reaching the aim probably needs a cheaper stored form, which plain h5py could not read.
- **Nine modules at 2 kHz.** As `photons`, one module costs 1.7, so 19 GB/s would need 32 cores before the senders get any.
- **6.5 GB/s on six cores.** At 1.24, six cores carry 4.8 GB/s at most. Front-ends take 0.64 of that for correction and compression, which flesnet does not do.
- **4 and 12 cores for tiny trains.** Front-ends take 54% to 60% of the CPU, or 12 to 14 µs for each fragment of 4 kB. That part did not shrink from 10 to 40 kHz, so larger blocks will not remove it.
- **The peer's memory.** The hall at 2 Hz touches 34 GB. It was not broken down.
