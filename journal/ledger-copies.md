# A few copies of the ledger

Every storage node of a range kept its ledger. With 128 modules on 128 nodes that was 184 kB for each train, nearly as much as tiny frames take. The aim was 10 kB.

| Option | For | Against |
|---|---|---|
| As many copies as the aim needs: three | 4 kB | After a loss beyond parity, the modules that are left can be without their verdicts |
| Six | 8.6 kB | The same, if those very six are lost |
| **As many as fit in 1% of the frames' bytes, and at least six** | Real frames keep a copy on every node, as before. There it is 0.02% | Kept |

`bench/scale crowd --modules 128 --builders 8 --storage 128 --seconds 10` now gives **8,847 bytes a train**, in one run of 100 trains.

The placement stores only the count, so placements of earlier releases, which have none, mean all nodes. The holders follow from the count, the run and the nodes.

- **They are drawn by run, and not by range.** `status` works out one margin for all ranges that lie alike. And with a draw for each range, nearly any six nodes would hold all copies of some range of a large hall.
- **They are at least twice as many as the aim needs**, so that trains which are saved after the loss that is aimed for are covered too.
- **A node without the ledger cannot tell whether it should have parity.** So `verify` makes such a node go over the range if it has no parity file.

The cost is that the other nodes ask for the ledger at each pass, also for every range after a restart.
