# A scan's steps named earlier trains after its machine's clock stepped back

**Found by** a model that tested release 0.5.0.

**How it showed.** After a step of 2 s, each Bluesky event named trains from before the motor had arrived.

**Cause.** `Detector` measured the hall's clock against its own wall clock once, as it was staged.

**Fix.** A trigger is timed by the monotonic clock, and the hall's time is asked for again at each step, which also follows drift.

**Test.** `test_bluesky_clock.py`.

**Not chosen.** Asking at every step whatever it takes: a front-end that hangs would add a second to each. The next question waits 20 times as long as the last one took.

**Cost.** Up to a twentieth of a scan's time. A step of the hall's own clocks goes unseen during that wait.
