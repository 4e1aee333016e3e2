# Releasing 0.7.0

What was tried before the release, on one machine with 32 cores and a load of 40 to 140.

## New seeds

The aim was 200,000 after the last change. These ran on e9044f6d, which lacks only the storage nodes' check of transfers in one walk. About 80,000 more ran on the commits before it.

| Mode | Seeds | Failed |
|---|---|---|
| `--blocks`, from 10,000,000 | 12,000 | 10011092, which is known issue 2.162 |
| `--blocks --triggers`, from 10,100,000 | 12,000 | 10100292, 10100962, 10102875, 10104154, 10105517, 10106096 and 10111857. Each keeps a sound module's frames apart, as in 2.111. They were sorted by their message, and not traced |
| Plain, from 10,200,000 | 4,000 | None |

## An upgrade from a used hall of 0.6.0

0.6.0 (f0080956) recorded a hall at 2 kHz, with two modules of 32 × 32 pixels, three storage nodes, an archive, a source and a recorded motor that moved.
After a dark run it had three runs of 4,000 trains. One kept spots and was freed to the archive, one kept spots as photons and was archived, and one kept all frames and was not archived yet.

| Tried | Result |
|---|---|
| Ten power cuts in a row while 0.7.0 started, twice over. Three came by the clock, and seven at chosen operations on a control node's folder, the storage folders and the archive | `run show`, the ledgers and every fetched dataset were as under 0.6.0. `verify` passed for the runs and the archive |
| A further run of 4,000 trains | Complete, with the old dark run, and archived. Its pixels and arrays were the true ones |
| 0.6.0 killed in mid-run, and 0.7.0 started on its folders | The run went on. The 2,274 verdicts that had been seen stayed, and all 14,635 complete trains had their true pixels |
| 0.6.0 started on folders that 0.7.0 had used: as they were, with empty control nodes, and with the control node of 0.6.0 | Its storage nodes abort, with "the log holds only entries". No byte of the runs, the catalog's copies or the archive changed, and 0.7.0 then gave everything back |
| The examples of 0.6.0's manual, with the program and Python package of dac7f33e | All 22 pages pass |

That message says nothing of the cause, so 0.7.0 names a later release in it.

## Stored halls

| In `tests/system/stored` | Has |
|---|---|
| `0.6.0-kilohertz` | The hall above, with 48 trains in a run |
| `0.7.0`, `0.7.0-devices` | The run and the motor that every release stores |
| `0.7.0-blocks` | Blocks with gaps, spots, I(q), steps, free keys, phases, a queued run, a compressed source with units, a required detector, a photon counter's `bslz4` images, and ledgers on only some nodes |
| `0.7.0-scattered` | A run that is sealed where its pieces lie, and a spare that stands in |

`0.5.0-spots` holds the folder that its release fetched. The new ones hold a digest of each fetched dataset in its place.
Comparing a salvaged run with those digests found that [salvage dropped a scan's steps](bugs/clients/salvage-dropped-the-steps.md).

A planned absence is [not stored](planned-absence.md#where-an-absence-is-kept), so no hall has one. None has shed frames or unverified trains either.

## The cases of earlier bugs

These ran on dac7f33e, each in namespaces of its own.

| Cases | Result |
|---|---|
| 15 that failed at 0.6.0 | 12 pass with their controls, one of them once it reads `REDUCTION`. The packaged manual's links were checked against the list of installed files. Trains below the floor wait, as is now meant. The last is described below |
| 240 of earlier releases, without their controls | 220 pass as they are, and 14 once the keys that 0.6.0 requires are stated. One passes with larger disks, and one passed its second try, after `run wait` had taken over 10 s at a load of 104 |
| The other four | Known issue 3.50 fails, as at 0.6.0. Three reach no verdict: the hall says that a setting may not last on a full disk, or withholds its catalog from a file that drops storage nodes, or does not take written-off nodes back |
| Three more | Not run: two need release 0.2.0, and one the EPICS motor record |

**A program that waits for each receipt never catches up**, if the detector has IDs of its own. A train that is handed in over half a period late waits for the verdict on the next trigger, since only that shows that the IDs have not gone back.
So each wait takes a period, and every hold-up adds to the program's lag. The case passed twice at a load of 75 and failed at 100. After a hold-up of 1.2 s, the program was refused 16 trains later.
