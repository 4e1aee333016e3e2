# A check of 0.5.0 before its first fixes landed

Three models that had not written the code tested cc480fda for about 45 minutes each, on a crowded machine. Four more then tried to break the fixes. What they found is in [`bugs`](bugs) or in the [known issues](../docs/known-issues.md).

## The record against the promises

Nine soaks made about 29,600 commands and 11,000 trains through 171 faults, and their checker noticed all 21 falsifications. 177 claims of `status` were tested by inflicting the loss, and the whole hall was killed 30 times with empty or old control disks.

| Promises | |
|---|---|
| Broke | Declared survival, in seven ways, and recorded device values |
| Held | Verdicts, file order, pixels, run numbers, confirmed changes, epochs, write-offs, sources' receipts, device commands |
| Not judged | Times, since the machine was crowded |
| Not tried | Overload, clocks, full disks, `--give-up`, security, EPICS, the console |

Two used halls of the real 0.4.0 took 14 power cuts or kills and a replaced disk each during their upgrade, and lost nothing. All 22 scripts of bugs that 0.4.0 had left open pass. The check has not been repeated on the fixes.

## Promises of 0.4.0 that are weaker

By reading, beside those that a known issue names. None has been shown to be one that no program could keep.

- Trains that were given up no longer become saved when their nodes return. Only `salvage` gives them, as it does runs that more storage folders have forgotten than the hall may lose.
- After a control outage the catalog is withheld until most storage nodes answer, and `run wait` waits for that without limit.
- A trigger time's bound of 10 ms, and a stop's of 0.1 s on a stalled disk, are no longer stated.
- A front-end that returns after `buffer_s` fills in fewer trains. A sole module's first single shot is partial.
- `verify` does not demand a default floor or a raised aim.
- A `POST` that is not confirmed in 5 s may still be applied. Run numbers can repeat for a hall from a backup whose archive is out of reach.

## Leads

- Restoring a catalog of 17 to 38 MB took 77 s on a shared disk, and had not ended after 80 s at 300 Mbit/s.
- At 50 Hz with 8 trains a file and a load of 400, sealing, `verify` and `drain` stalled for minutes while the files of 0.4.0 moved.
- A node that was drained and off during the upgrade shows as down, and its disk stays unused.
- `ledger`'s last line ignores a run's sources. An aim that was raised and lowered again is lost at a range's next move.
- Slow sources made `status` blame a sound storage node. Repair keeps no room for sources. After its program has closed, a source's doubtful trains are called out of reach.
- An array of 5 million bytes a train took 24 CPU-seconds to fetch, for 13 s of beam.
- Halls with several disks use two or three cores in their tests, where others use half of one.
- In an overload of the disks, `ledger -f` stands still, and sound nodes are relieved one after another.
