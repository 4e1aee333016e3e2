# A readout that went on shedding after the overload

Two replaying front-ends at 10 kHz were slowed a hundred times for 5 s. Afterwards they dropped 16 ms of trains as `overload` every 2 s, in a hall with nothing to do, until the run was stopped.

Readouts that cannot keep up all skip to the same train once in each `buffer_s`, so that some trains stay whole. One that was behind at that moment took it as proof that it must go on shedding.
From 125 Hz on, trains are read in groups of 16 ms, so a sound readout is always behind. And front-ends that shed make the hall count as overloaded, which is the other condition.

A readout may now be two groups behind. With groups of one train nothing changes. `clocked_source_test.cpp` fails without that at 2 and 10 kHz.
Only the synthetic and replay sources had the fault.
