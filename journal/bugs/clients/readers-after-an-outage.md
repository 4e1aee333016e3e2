# Readers that left out trains after an outage

Models found both by reading the code, and showed them with tests that were expected to fail. Those are now in `test_trains_left_open.py`.

| How it showed | Cause | Fix |
|---|---|---|
| Just after absent storage nodes returned, `run wait` and `verify` passed without their trains | A run with given-up trains counts as finished, and the coordinator looks for them only every 3 s | The client asks storage itself, and waits while that has more than the ledger |
| `fetch` gave no saved train behind one that an outage had left open | It stopped at the first train without a verdict | It fetches the later frames. The manifest counts open trains like given-up ones, so a later fetch renews those files |

**Cost.** If the hall cannot take a readable train back, as on full disks, `run wait` and `verify` take 20 s more. The later frames have no DA01 or DA02 yet, since those have a row for each train.

## Not fixed

| Fault | Why |
|---|---|
| A change that is made while no storage node answers is forgotten with the control nodes' disks | No other disk ever had it. Refusing it would leave no way to stop a run while storage is down |
| A node that returns after `patience_s` finds its trains closed as partial | The run would have to stay open for one dead node, or a verdict change that no operator gave up |
| A readable train without parity is lost on full disks | An open run cannot be deleted to make room ([salvage-limits.md](../salvage/salvage-limits.md)) |
| A cut leaves all front-ends with the control nodes, and all builders beyond it store their last trains | To the coordinator, that is the death of a machine with those nodes, after which the run must finish |
| etcd exits when disks from before and after a survival meet | A survivor needs a new cluster ID, which `--force-new-cluster` does not give. They meet only for the second until the next roll call |

`test_known_control.py` shows the last two, the second of them in one try of two. It also shows builders whose links take 3 s for a train: in a run of 20 s they saved 25% to 40% of what those carry, and 30% to 38% under 0.3.1.
