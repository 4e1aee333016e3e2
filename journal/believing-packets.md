# Believing a detector's packets

## The problem

Release 0.2.0 stored any packet that parsed. Its first whole train showed "who the detector is", so two swapped cables gave complete trains of the
wrong pixels. Whatever did not fit became "lost on the wire" or "the front-end was down or paused". One repeated train ID looked like a burst that was
too long, which made the sorter refuse every train for 5 s. `tests/system/test_udp_setup.py` has these cases.

## Which module sent it

slsDetectorPackage 9.2 was read for what a header really holds. The module ID comes from a file on the module, and ships as 1234. The row and column come from the
module's place in the `hostname` command (`calculate_and_set_position`), with two rows for a module that has two ports. Other senders put the module's number in
the ID and leave the position 0.

| Option | Fails for |
|---|---|
| The ID must be the module's number | PSI's own detector, out of the box |
| The position must give the number | Senders that leave it 0 |
| Accept if either fits | Module 0, whose number is also "unset": ID 1 at position 0 passes |
| Accept a position that fits for any height of column | Of 16 modules in columns of 4, modules 4 and 8 pass in each other's place |
| Learn who is who from the first train | A swap that is there from the start |
| **An ID from 1 to `modules - 1` decides, and otherwise the position, in at most two columns** | Three columns, or serial numbers below `modules`. Right cables are then refused loudly, and `udp_senders` lists the headers |

The last maps each header to one module, whichever front-end asks. So where right cables are accepted, no swap can be. Ports are compared with each other and
not with a rule for their rows, so a sender that gives both the same position still works, though a swap of its ports cannot be seen.

A stranger's pixels are never looked at, but its train IDs are when the module itself is silent. Otherwise a hall with every cable swapped would
only say that no IDs come.

## Loss, or another setting?

The module's frame counter tells them apart. Lost frames leave a hole in it, and a shorter burst does not. An ID that was skipped leaves no hole, and a train that was
lost whole leaves one of its size. `Absences` keeps the cause of each gap, and says only "nothing came" where a gap has two causes. Fewer rows show as the same
band of packets in every frame, either centred or twice in a row.

A burst that is too long is the hard case, as a train goes on the moment that it is whole. Waiting for more after every train would add three quarters of a period
to each. So only the first train, and one after a long burst, waits and is judged by its own count. That replaces the 5 s of refusal. The price is that the first long burst
in mid-stream is stored without its extra frames. Frames with the same ID that come a trigger later are another burst, and `IdOrder` discards it like any wrong ID.

## No timing feed

Bunch ID 0 can also be an unplugged cable, and invented IDs would then pass for the facility's. Frame numbers are therefore used only if the key says so ([triggers.md](triggers.md)). A feed that fails in mid-run is a pause, as before.

## IDs in steps

| Option | Against |
|---|---|
| Run at the facility's rate, and give the IDs in between a verdict of their own | At a step of 100, the catalog carries 100 verdicts a train |
| Count trains densely inside, and convert at the edges | About 50 places show an ID. One that is missed, now or later, shows a wrong ID with no sign |
| **Real IDs everywhere, and a step in `Beat`** | About 60 places do arithmetic on IDs. One that is missed makes a run hang, which a test sees |

Only the third was built. An anchor already fixes which IDs are trains, so no offset is stored. `Beat::trigger_of` rounds up to the next train, which left every
`trigger_of(train + 1)` right.

## Device values in short runs

Values were taken only up to the time for which the map of IDs was sure, three periods and a quarter of a second ago. A range waits 1 s for them, so at 5 Hz a short run
was sealed without any. Waiting longer was the obvious fix and the wrong one: a verdict already fixes its train's time, so there was nothing to wait for.

## Checked against PSI's virtual detector

`tests/system/test_virtual_jungfrau.py` ran against slsDetectorPackage 9.2.0, unchanged: one module; two on one port each, with four frames a train; two on two ports each; and four in
two columns with `readnrows 256`. All pixels equal its pattern. It sends neither modes nor cells, so those bits were taken from its `RegisterDefs.h`. That showed what the
header's description leaves open: forcing or fixing the last stage sets both bits, and fixing the first is bit 4.

All four cases passed again after the sorter had learnt to follow shorter bursts. The two programs, `jungfrauDetectorServer_virtual` and `sls_detector_put`, were
built from the tag 9.2.0 with `-DSLS_USE_SIMULATOR=ON -DSLS_USE_RECEIVER=OFF`.

## Left

- A rate that changes in mid-run by over a half is named, but not followed.
