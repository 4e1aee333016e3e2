# Absence proves nothing

## The problem

Release 0.2.0 deleted saved trains. Two of four storage nodes die 4 s into a run of 120 trains, and the other two save the rest.
The hall then comes back with old or empty control disks, and at first only with the two nodes that died. Four steps follow, each of
which looked sound by itself:

1. The catalog is served, since no node in reach knows more.
2. The coordinator finds trains with no verdict, from a time when no running node was up. It ends the run and calls them lost.
3. The other nodes return. Both catalogs have changed the run, and the one that was served last prevails: the stale one.
4. `is_discarded` says that ranges past a run's end may go, and sealing drops the pieces of lost trains.

Each step takes the lack of a record for a record of lack. On 0.2.0, `tests/system/test_stale_catalog.py` finds 79 of the 120 trains lost with 4 nodes, and also fails with 8.

## What storage removes

0.2.0 had seven grounds. Three are left, and only two touch bytes that anybody can have been told are saved.

| Ground | Now |
|---|---|
| The run is deleted | Stays. It takes the catalog's record of the order |
| Keep promises | Stays, for the pieces that the ledger lists |
| A verdict names another attempt | Only in a run that no outage has touched. There the verdict is the first, so nobody was told of the other attempt |
| The catalog has no run with this number | Gone. The labels had been all that stopped it |
| The range is past the run's end | Gone |
| Sealing: the train is lost | Gone |
| Sealing: the train is cut from the last range | Gone |

A keep promise had a hole too: it let a whole file go, with pieces that no keeper had. So a node without a share now reads the ledger first.

Where to keep such *unlisted* pieces:

| Option | For | Against |
|---|---|---|
| Move them to a file of their own | Sealed files stay pure | Copies bytes, and needs room just when trains are lost because the disks are full |
| **Leave them in the file, outside its HDF5 view** | No copy. If the train comes back, sealing again is all that it takes | The seal must name them, which is a third form of its contents |

Only the second was built. Sending losing attempts through keep promises too would have left two grounds exactly. But it seals each
file with a takeover twice, and takes away its `.h5` name for a moment after `run wait` has returned. It would not be enough either:
a promise under a second verdict says nothing of the first.

## Whose word closes a run

A train may be saved on two nodes, so it takes all nodes but one. That is not enough by itself:

- **One dead node.** Adoption wanted every module on disk. With the last verdicts forgotten and one node dead, it called saved trains lost
  although parity could give the module. Nothing records a forgotten piece's length, but a piece ends in its own checksummed index, so
  it is rebuilt at the parity's length and trimmed. A train that is readable but cannot be made safe stays open unless every node has answered.
- **A node that cannot list its files** answered with no pieces. It now says that it failed.
- **No redundancy.** Then every node's word is needed. The simulator found that, and the next.
- **A forgotten tuning.** Adoption refused frames that were filtered by thresholds which the catalog had lost. It now takes them, without a result.
- **The cut.** Builders store on while the control nodes are down, so the end of a run now also respects the last range that any disk has.
- **The wrong folder.** Three tests for "real" were weighed:

| A folder speaks for a run if | Fails when |
|---|---|
| Its label is older than the run | It is an old backup, or the disk was replaced earlier in the same run. Needs a new field in the label |
| Its copy of the catalog knew the run before this one | Two nodes were dead for two runs, and the power cut revives them: the hall then waits for nodes that are there |
| **It was not blank, and it knew the run if the catalog shows that it took pieces of it** | A wrong folder is still in place after a second restart, having learnt of the run. The bytes stay, and the merge mends the ledger |

## The operator

`recover` could have forced the matter too, and did in 0.2.0. But operators run it because the hall suggests it, while nodes are merely late. So it
only has the catalog served, and `--give-up` closes the runs. Even that is not final. A range with a train that was given up keeps its verdicts
in the catalog, and the coordinator goes on asking storage for it, and for trains beyond the end that it gave the run. Making every `hall_down` verdict revisable would have been one case fewer, but then
an ordinary power cut could change a ledger that users had already fetched, for trains that nobody was told were saved.

## Merging

The side that saved more of a run prevails, and takes in the other's saved verdicts. Merging train by train was the first plan. It needs ledger blocks,
which the catalog cannot read, and tallies by range. It proved unnecessary: what the weaker side has only in a ledger block stays open, and is adopted from its pieces.

Two things cannot be merged, so a *provisional* catalog avoids them. That is one confirmed after the whole hall was down, with two or more real folders unheard.

- It would resume a run that the other side had stopped and archived. So it ends its open runs at once, at the time when the front-ends restarted.
  Ending them at the present train was wrong: front-ends still held that one, and 3 seeds in 6,000 saved it beyond the other side's end.
- It would give a run the number of one that it has forgotten. File names and piece keys carry the number, so one of them would be out of reach for good. So its next run
  skips numbers, unless enough nodes are back by then. A fixed gap of 100 failed in the first real test, where both sides had been provisional and both made a run 103.
  The two sides share no storage node, so the gap is 100 times one more than the lowest index on its side. Numbers are then unique, but need not rise: a side cannot know how far the other went.
  With more than 100 forgotten runs the numbers still clash: the side that saved more keeps them, and the other's files stay.

## The cases, counted

| | 0.2.0 | Now |
|---|---|---|
| Grounds for removing a piece | 7 | 3 |
| Numbers of storage nodes that let the catalog be served | 4: half, two after 10 s, all but one, one by order | 3: two, all but one, one by order |
| Waits before it is | 4 | 3 |
| Ways to rank two catalogs | 2: clock, then changes | 1: what they saved |
| A train in doubt | 1: decided by whoever answers | 3: decided, open, given up |
| A confirmation | 1 | 2: final or provisional |
| Sum | 19 | 15 |

The clock survives in six lines, because a log of 0.2.0 must replay to the same catalog. The marks of 0.1.0 would be three more cases to delete, but they are
all that tells this hall's unlabelled folder from another's.

## Why a million seeds missed it

1. **The story was never drawn.** At most one storage node was late, and `recover` ran only when the absent ones were gone for good.
2. **The checker forgot with the catalog.** After a restore it moved each train that the catalog lacked to a list of the forgotten, and judged deletions by the rest. A second verdict
   on such a train was no error, and a range past the run's new end had no trains to lose.
3. **It demanded the deletion.** At rest, "a range outside its run" and the pieces of a lost train counted as leftovers.

`SavedTrains` now keeps every saved verdict of every log, and asks no catalog. At rest, the catalog must call each of them saved.

### The other excuses

| A check let pass | Now |
|---|---|
| Any removal in a run that the catalog lacks | Removed. Only an order for that run's identity excuses one |
| A served catalog that lacks what a late node knew | Stays for that moment. At rest, no saved train may be missing |
| A run number used again after a restore | Stays only for runs that never saved a train, by the same check |
| `may_lose`, after several faults or an operator's mistake | It covers only trains that were never saved |
| A hall that needs its operator | The story gives trains up unasked. Otherwise it does so only when the hall asks, and two folders are gone or damaged |
| A destroyed piece counts as held, since its node cannot know yet | Stays for redundancy. `SavedTrains` counts only bytes that exist |
| Files missing after a deletion that the catalog has forgotten | Stays: the operator did give the order |
| Leftovers of a run that no catalog knows | Stays, as it is now the rule |

Three checks had to be loosened, because catalogs now part in the seeds. A client may hear a verdict that some log gave, though a merge has replaced it. A file may show
a ledger that has just been replaced. And a range counts as moved if any log moved it.

Three planted bugs hold this in place: 0.2.0's removal of ranges past the end, dropping the pieces of lost trains, and closing a run on one node's word.
The first seemed out of reach: with the merge put right, a node that has such a range also has the catalog that lengthens the run. The story therefore
sometimes gives the late nodes old copies too. That showed the need for `LengthenRun`.

## Wrong answers that 0.3.0 still gave

| Found by | What happened | Fix |
|---|---|---|
| Seeds 1296971, 1910715 | A saved partial train was called lost. Its verdict had gone with the control disks, and all its parity was on the absent node | Below |
| Seed 626751 | A stop had cut off a train that was wholly stored. A stale catalog adopted it from two returning nodes, 0.3 s before their copy was merged in. The merge could not lengthen a freed range | The coordinator asks only nodes whose copy its catalog covers |
| Seed 379852 | The checker's fault: a forgotten tuning's revision had been used again, and it took the later one | It takes one that began by that train. The results table did name the wrong thresholds for such a train, and now calls them unknown |
| Seed 256752 | A control node's clock was wrong between two ticks, just as reports arrived. It then took all other clocks to be 26 min ahead | It looks at its clock with each report, and trusts the time only once most reports are newer than the jump |
| `--machines`, about 1 seed in 120 | Adoption counted nodes, so an adopted train need not survive its machine | It counts machines, while working nodes are on several |
| `--machines`, seed 10464 | That fix's own fault: a train that could not be spread over machines within `patience_s` was then called lost | After that time, nodes are counted again. It has no script. The checker still objects when that happens, as in 1 seed of 1,000, on full disks |
| `--outages`, seed 22391 | A merge chose the side without a dark run's constants, whose frames the other side had freed. The run never finished | Constants outrank sealed files |
| Reading | After `--give-up`, a partial attempt on the few nodes at hand was final, although the absent ones had the whole train | Such a verdict has the reason "given up". In a revision and in a merge, more modules win |
| Reading | A second `fetch` kept the files from before given-up trains came back, and exited 0 | Each batch notes how many fragments were given up, and is written again when that has changed |
| Use | `fetch` of a recording run exited 0 with only the trains before an open gap | It fails, and names the trains |

For the partial train with no parity in reach:

| Option | For | Against |
|---|---|---|
| Call it lost, but open to revision | A few lines | It stays lost if the node never returns, though all its modules are there. After any power cut with a dead node, a range could never be freed |
| Adopt it, with new parity | Final | The absent node may have other parity under the same key |
| **Copy its modules to a new attempt, and adopt that** | Final, and the same rule as without redundancy. Storage needed no change | Trains that were under way at a power cut become partial instead of lost, and their pieces are kept twice |

Only the last was built. The copy's ID is the original's plus a hash of its modules, so a later survey knows a finished copy with no record of it.

With `--machines`, seed 8478 at c6c4a97 left a range on one machine at rest. By the code, the placer shuns nodes that count as slow, even if all others share a machine.

Still open, from reading. No seed has shown either:

- A merge cannot lengthen a run whose last range is archived. If nodes that died before they heard of a stop hold a whole train beyond it, a stale catalog can adopt that train, and the merge then drops it. Its bytes stay.
- A merge does not join the two sides' tunings of a run. A verdict that overrules the winner's may have a result from a tuning that the winner lacks.

### What the simulator had skipped

The story in which pieces alone prove a train left a node its current catalog if the old copy lacked a start, a deletion or a freeing. No node can have such a copy beside its
present files: it syncs those orders before it acts on them, and a backup of its folder has the files of its own time. But skipping the node threw away the rest of the story. It now gets the
oldest copy that it could have had.

Seed 370920 hid no busy loop in the product. Four fifths of its 22 s were the simulated disk adding up its 1,900 files' sizes. The limit for a hang now counts CPU time.

`TheOldestGoFirstAndTheDarkRunInUseStays` failed on 3 seeds of 180, by its own fault. Twice it judged the order of freeing while the simulated exporter held an order back, and once it gave up before disks of the drawn size needed any room.
