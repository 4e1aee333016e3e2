# Power cuts on separate machines: release 0.7.0

## The question, written before the machines were borrowed

[The last such cuts](instrument-on-separate-machines.md#power-cuts) came before blocks, further detectors and the present stored formats. The tests cut the power of loop devices, but all their nodes share one kernel and stop at the same moment.

Does anything that was confirmed go missing when two storage machines, or all machines of the hall, lose their power? And would the check notice, if storage did not fsync?

The hall aims to survive two machines from ten storage machines on. So this needs 14 small machines: ten for storage, three for the other nodes, and a client that keeps its power.
