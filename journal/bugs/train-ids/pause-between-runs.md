# Trains lost to a pause between runs, or of IDs in an outage

Models that had not written the code found these at 0.3.1. The tests are in `tests/system/test_udp_interruptions.py`.

## Between two runs

A short pause of a front-end or control node, while one run was stopped and the next started, cost the first trains of a UDP detector. They had gone to the old run, and were forgotten with its stop.

The front-end now keeps a reference to each train until its verdict, and takes it back if its run turns out to end before it. It is packed anew if the next run has other offsets.
That costs no copy in the usual case. In an overload, shed trains can stay in memory for one more buffer's length.

## IDs that pause while the control nodes are down

Only they can move the map, so every later train seemed too late, and was dropped. The front-end now hands such a train on rather than drop it, if a pause that it saw explains the delay.
That alone would have stored wrong trigger times, since a verdict fixes its train's time. So front-ends report their last pauses, and a control node puts verdicts off until the catalog has those.
After its own start or pause, it puts a UDP detector's verdicts off for 0.4 s.

## Left

- If the control nodes go down during a pause that they have announced, builders take the next trains for a minute early, and decline them.
- A start that takes longer than `buffer_s` to reach the front-ends. Asking them first would only narrow the window, and slow every start. Closing it needs a run whose first train is fixed in a second step.
