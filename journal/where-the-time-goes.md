# Where the main job's time goes

`bench/phases`, whose table `bench/record` now prints from [the hall's own figures](phases-and-delays.md), ran three times on ddd767c6, on an AMD EPYC with 32 cores and no other work. It records 40 trains of 738 MB at 10 Hz, with 16 front-ends, 40 builders, 8 storage and 3 control nodes. Every train was complete. Pixels were not checked.

**That is the brief's rate and number of nodes, but on one machine, for 4 s, over loopback and to memory.** So it says nothing of 10 GbE or real disks, for which see [the roofline](roofline.md). Nothing was changed because of it.

Each cell has the three runs in order. Phases are seconds for one train, and each begins where the one above ends. With 40 trains, the last is also the slowest 1%.

| | Half | 90% | Last | The limit |
|---|---|---|---|---|
| First trigger to last verdict | | | 4.95, 4.63, 4.32 | 3.94 |
| Trigger until a builder takes the train | 0.021, 0.018, 0.016 | 0.031, 0.023, 0.020 | 0.943, 0.036, 0.022 | |
| Until it has all 16 modules | 0.199, 0.173, 0.133 | 0.403, 0.222, 0.180 | 0.548, 0.263, 0.203 | |
| Until all pieces are on storage | 0.142, 0.119, 0.081 | 0.504, 0.558, 0.184 | 0.655, 0.739, 0.220 | |
| Until a client has the verdict | 0.005, 0.004, 0.004 | 0.011, 0.005, 0.005 | 0.018, 0.017, 0.007 | |
| Trigger to saved | 0.40, 0.29, 0.23 | 0.95, 0.80, 0.37 | 1.53, 0.93, 0.43 | 0.04 |
| Last trigger to sealed | | | 1.11, 0.79, 0.48 | |

**The limit.** The last trigger comes 3.9 s after the first. A train costs 1.2 CPU-seconds ([1.6 for each GB](cost-of-the-fixes.md#from-040-to-060)), which is 0.04 s if all 32 cores share it. That takes today's CPU cost as given, so the hardware's own floor is lower.
The run is within 10% to 26% of its limit, since the beam sets its length. The typical train takes 6 to 10 times its limit.

## What the cores did

These are the scheduler's counts for the hall's threads, from the first trigger to the one at 90% of the run.

| Threads | Cores in use, of 32 |
|---|---|
| Computing: builders' correction, compression and parity | 2.3, 2.2, 1.8 |
| Computing: front-ends' packing, with the simulated detector | 2.0, 2.1, 1.9 |
| Sending and receiving: the other threads of front-ends, builders and storage | 3.4, 3.3, 2.7 |
| On disk: storage's writes and reads, which here are copies into memory | 4.4, 5.5, 2.9 |
| Control nodes, with etcd | 0.4, 0.3, 0.3 |
| Not used by the hall | 19.5, 18.7, 22.4 |

On average 1.2, 1.1 and 0.4 threads were ready and waited for a core. So the machine mostly waits for the next trigger. Why a thread slept was not measured.
A builder has one network thread and one that computes, so a train cannot use the free cores. That is read from the code, and is the likeliest reason for its time.

## Why the last were last

No fault was injected. In each run the four slowest trains were among the last six, and they were slow mostly on their way to storage. In the first run, two of them also needed a second builder, which took them 0.6 and 0.9 s after their trigger.
Storage's write threads cost up to 1.9 times as much in the two slower runs, for the same bytes. This virtual machine gives free memory back to its host, so new pages for the files may be the cause. That is a guess, and a longer run to real disks would tell.
