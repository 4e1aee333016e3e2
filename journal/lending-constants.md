# Constants that storage has lost, and dark runs that took 48 s

## Lending

Once builders [loaded no constants](constants-where-they-are-used.md), a restarted front-end needed a storage node that had its own. With all of those away, trains were lost that 0.6.0 had stored.
And if every stored copy was destroyed, trains could only be given up, although the front-ends still had the bytes.

| Option | Outcome |
|---|---|
| Front-ends keep their constants on disk | Not built. It helps no replaced machine, and gives storage nothing back |
| Every builder keeps all, as in 0.6.0 | 2.6 GB for each builder, and 20 s of a dark run |
| **Two builders keep each module's, and storage borrows from them or the front-end** | Kept. With 112 builders each holds 46 MB |

Constants that fall below the floor were already placed anew at once. Their new holders can now get them, so the run goes on, where in 0.6.0 it waited for the old holders.
A hall on one machine pays with one more copy of all constants, which its builders share.

## Where a dark run's time went

These are from the ledgers and the nodes' counters of [the runs on separate machines](full-size-after-encoding-once.md). Each dark run was its hall's first run. Its trains were 1.65 GB, so their own W was 4.7 s.

| | A | B | C | E | F |
|---|---|---|---|---|---|
| Last trigger to last verdict (s) | 10.5 | 9.0 | 12.2 | 9.2 | 12.2 |
| From then until usable (s) | 7 | 39 | 24 | 39 | 9 |
| Storage nodes that got no constants | 0 | 3 | 9 | 2 | 0 |
| The most that one had sent before the timed run (GB) | 0.5 | 2.8 | 1.6 | 1.9 | 0.8 |

My guess had been that it waited for sealing. But the three slow cases are those in which nodes were left out of the constants' placement, which happens to nodes that are called slow.
Such a node still has its module's dark trains, 0.3 GB. The likely story is that the maker read them slowly, the other four holders lost patience together, and all five then read them over that one link. Computing took 0.7 s on the one node that I looked at.

Now one more holder joins in for each spell of patience, and all stop reading once the catalog has the digest. A piece is asked of the node that its verdict names, with no survey.

| `simulate_full_hall --dark --trains 10`, 56 modules, one seed, in W | Last trigger to last verdict | Then usable: all at once | One more at a time |
|---|---|---|---|
| Healthy | 1.15 | 0.63 | 0.63 |
| Two slow nodes, and 120 parkings | 1.58 | 3.66 | 2.22 |

The simulator's frames are tiny, so its patience is 1 s where the real one is 5.6. **This has not run on separate machines**, and there the verdicts alone took 2 to 2.6 of the dark trains' W.

Nothing is gathered while the run records. The makers are known only once the constants are placed, and a healthy maker has its trains on its own disk.
