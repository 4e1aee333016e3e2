# Live trains that were taken for others

A model that was testing found all three.

| Showed as | Cause | Fix |
|---|---|---|
| For the last train of about one run in 25 with `--cells`, the bridge sent other cells' frames | As the run closed, a builder sampled that train again, and viewers ask for frames by ID | A run's train is not sampled |
| `bridge --frames hits` stayed blind after train IDs went back | A waiting wish kept the highest ID that it had passed over | It forgets that when the IDs go back |
| With the device server's clock 2 s behind, `measure` averaged trains from before the call | It compared triggers with its own clock | It asks the builders for their time every 2 s, and allows for being behind their median |

A late answer makes a builder's clock seem behind, so the correction never makes `measure` begin earlier.

Tests: `tests/system/test_live_truth.py`, and `Feed.AWishThatIsWaitingOutlastsIdsThatGoBack`.
