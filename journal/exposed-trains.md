# `status` promised a machine or a disk that saved trains depended on

Models found these while they fixed [machines](bugs/launch-and-security/machines-as-they-are.md) and [shared disks](shared-disks.md), and left them open. Another model took them up.

| How it showed | Cause | Fix |
|---|---|---|
| With one of two machines paused, trains were saved on the other, and `status` and `doctor` went on saying that runs survive any machine | The sentence and `survives` came from the configuration alone | They also go by the coordinator's `exposed_runs`, which it works out when it is asked |
| An adopted train whose parity the other machine refused raised no warning (`--machines` seeds 78000156 and 78000725) | Its verdict has no layout, which was read as "not on one machine" | It counts as exposed until its range is sealed. So does a train whose layout no longer fits the hosts |
| A new coordinator dropped the warning while a range was still being spread (by the code) | It remembered which runs were exposed | It remembers which moves are safe, and doubts the rest |
| `survives.disk` stayed true while two nodes' files shared a disk | As in the first row | It goes by `ranges_on_shared_disks` |
| A node that was added during a run wrote beside another's open files | The others had a file on every disk | It waits for the next range. A new file also avoids disks that have others' files of its range |
| A run that 0.3.1 recorded on disks of less than a file each was refused | Before any file existed, each was taken to grow to its greatest possible size | Room is held back only while files grow |

Tests: `tests/system/test_exposure.py`, and `test_a_run_whose_files_each_fit_on_a_disk_is_accepted`. `test_stored_exposed.py` opens three halls that 0.3.1's own program left exposed. That release fails all three, and this one mends them.

## Shared disks that could be avoided

A third model went through the cases that were left. The tests are in `tests/unit/disks/open_range_test.cpp`.

| How it showed | Cause | Fix |
|---|---|---|
| For as long as a disk was out, new ranges shared a disk, although there was still one for each node | The turns counted that disk. Its node fell back on the others, which a neighbour with two had already taken | A node with several usable disks lends one to a node with none. Full and slow disks count as not usable |
| A node that restarted without one of its disks moved its open files beside a neighbour's | A `leaving` disk took no writes | A file goes on growing there until it is sealed |
| A file that left a full or slow disk could pass over a free one (by the code; no test) | Only new files looked at the neighbours' | Any file does so before it begins on a disk |

## What no fix can do

Take two machines, of which one stops answering. Up to any moment, a pause looks the same as a death. A death must cost no train, so the train must at some time be called saved, with only one machine to hold it.
A pause that lasts longer than that time gives the same verdict. Waiting moves the limit and removes nothing, and each second of it is added to every train's time to saved after a real death.

If the other machine's disks are full, there is no second place at all. The train can be saved on one machine, called lost, or left open. The second loses a train that is readable. The third keeps the run from being deleted, which is how room is made.
So such a train is saved, as promise 2 defines that, and nothing says that it survives a machine. The simulator's check was left as it is, and still objects in about 1 `--machines` seed of 1,000.

With fewer working disks than nodes, two nodes must share one, or one must store nothing. The same holds for the rest of a range if a node's last disk goes, or a new node must stand in, when the others already have files on all the rest.
Moving a neighbour's open file away stops its writes for as long as gigabytes take to copy. Refusing the pieces makes a different node fail in each range, since the turns rotate, and a stand-in is used only when too few others answer. Both would lose trains that are saved today.

## Open

A machine whose disks are far too slow writes ever larger batches, until one takes 3 s and it counts as stalled. A limit on batches would keep it in use, but the trains that it cannot take would then be lost instead of saved on one machine. That was not built.

Nodes that restart one by one with another list of disks disagree on the turns meanwhile, and can pick the same disk for a new range at the same moment. Keeping the old turns until all have restarted needs the old list, which is not stored.
A lock between the nodes would make the first write of every range wait for the slowest neighbour, and the first to come could still take two disks. Neither was built.

## Cost

`status` withholds the claim in some cases where it would be true: after any adoption, and during a move that another coordinator began. An added node is idle for up to a range. A run whose files outgrow their disks is accepted, as in 0.3.1, but now ends early and is sealed.
