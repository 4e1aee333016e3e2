# A run began late if a front-end restarted while the detector rested

A model that had not written the code found it in a soak. The detector had rested for 6 s when a front-end crashed and came back.
`run start` was accepted just then, and the run left out the first 61 trains that came.

The new process reads the packets that its intake still has, and counts the silence from that reading. So for 0.7 s the detector seemed to send, and the first train was chosen by the clock.
A start is now refused if the only trains that seem fresh arrived a while ago, before their front-ends started.

Counting all silence from the arrival would be simpler, but a front-end that works off a backlog would then announce a pause.

The test is `NoRunBeginsOnOldPacketsThatARestartedFrontEndReads` in `tests/unit/control/timekeeper_test.cpp`.
