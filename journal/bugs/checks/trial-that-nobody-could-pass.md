# A trial that a sound storage node could not pass

A node that was added during a run was late with its first pieces, and was relieved. It was never late again, and still had no module a minute later.

A trial gives a node spare pieces at its share, and required it to take nine tenths of what the others take, spread over all nodes. Without that node a small hall needs more parity, so the others take more than the hall usually has:

| Modules, nodes | Spare pieces a train | Required |
|---|---|---|
| 16, 8 | 2.38 | 2.14 |
| 6, 4 | 2 | 2.03 |
| 16, 3 | 8 | 9.6 |

Parity is larger than the average piece, which raises each figure on the right. The simulator's cases had only 8 or 18 nodes, where one fewer adds little or no parity.
With 16 modules on 3 or 4 nodes, all five seeds gave the node no piece from 25 s into the run until 38 s.

| Option | Verdict |
|---|---|
| Offer as many spare pieces as are required | It tests the node at up to a third more than it will get, and uneven pieces can still tip it |
| Time also counts while spare pieces come and form no queue | Chosen. They are a whole share by construction |

The test is `LimpingStorage.SoDoesOneWhoseReliefCalledForMoreParity`.
