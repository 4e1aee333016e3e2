# An aim and a floor

Release 0.4.0 inferred what a hall survives in eight places. Its test, `survives_any_group`, counted nodes when it was given one machine's, so it was true of a train that lay
wholly on one machine, and every caller had to ask a second question. Of 64 seeds in 100,000 that failed with `--machines`, 57 were the checker and the hall disagreeing about the promise.
This replaces the rule of [machines-as-they-are](bugs/launch-and-security/machines-as-they-are.md) and [exposed-trains](exposed-trains.md).

## Choosing and judging are two functions

`best_on` chooses what to lay a train out for on the nodes at hand, and steps down from the aim. `losses_survived` judges pieces, for the kind of domain that it is asked about, and never steps down.
The catalog, adoption, `verify`, `status` and `doctor`'s check of the control nodes all call the second.

With one copy of each piece, the worst loss is the fullest domains. With several copies, as during a repair, it is a covering problem. Adding up the fullest domains would be safe but
would call sound trains unprotected. So it searches, and prunes by that sum. With single copies the first branch decides. A unit test compares it with trying every set.

## The layout for several losses

No domain gets more than `c = ceil(k / (g − f))` pieces, and there are `f × c` rows. For `f = 1` that is the old rule to the byte, which matters because `lay_out` and `fit_to` say where stored pieces lie.
A train can now have more rows than modules. The catalog, the table and the simulator's checker had each assumed that it could not.

## Decisions

| Question | Chosen | Why |
|---|---|---|
| Is the catalog's `f` the aim's or the floor's? | The floor's | With two machines of two nodes, the aim's would ask for three copies, and no run could start with a machine down |
| How are stored runs raised? | With no command: a run's aim is the hall's if that is higher | 0.4.0 already did so when machines were added. The price is that a hall of ten machines writes more parity for its old runs after the upgrade |
| By which machines is a verdict judged? | The roster's present ones | By those of the run's start, a moved node would make the promise false. A refused verdict is dropped by its builder, and the coordinator adds parity and adopts the train |
| What is an adopted train's layout? | A matching of pieces to domains | Picking the least loaded holder for each piece in turn can miss a layout that exists, and the train would then be lost with all its parity written |
| May a placement be below the floor? | To seal, and after a loss | A run must finish with a node down, and a range that has lost a machine is better off surviving a node. Nobody deletes on the strength of such a placement |
| Does `ledger --json` say what each train survives? | No, only the text does | Scripts compare rows, on the promise that a verdict never changes |

## What the second loss costs

`bench/record --storage 10 --builders 6 --frames 88 --seconds 10 --dark-trains 8 --warm-up-trains 10 --survive N`, three times each in turn, on a machine that was busy with other work. Each run took in 1.15 GB.

| Survive | Pieces of a train | Builders' CPU, s | Storage's CPU, s |
|---|---|---|---|
| One node | 18 | 1.04, 1.05, 1.03 | 2.03, 1.98, 2.08 |
| Two nodes | 20 | 1.04, 1.06, 1.30 | 2.08, 2.14, 2.68 |

In the last run the front-ends, whose work is the same, also took a quarter more. Otherwise builders pay about 1%, and storage 2% to 8%. The links carry a ninth more pieces.
Only the first 25 trains' times to saved were kept. Most took 20 to 35 ms either way, which says nothing about the p99 on full links.

## A wrong guess

The catalog's `f` was first a number of nodes: the most that a loss within the floor takes. But with machines of unequal size, a train meets the floor on fewer than `f + 1` nodes.
In seed 40 of `--machines`, a run was saved on three nodes of three machines, with `f = 3`, and a catalog that was restored from the other five lacked it. Quorums have to count domains too.

Nine more of the first 1,800 seeds failed then. Five lost a run or a verdict after an outage too. Three asked for a run on nodes that could not meet the floor, and in one the checker overlooked a write-off.
With those mended, none of seeds 1 to 3,000 fails. There was no time for 100,000.
