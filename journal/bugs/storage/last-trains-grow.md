# A run whose trains grew overran the disks

**Found by** a model that tested 0.4.0. The sample reached the beam late in a `--keep hits` run, and the trains with hits were lost as "the storage disks were full".

**Cause.** The trains that come until an end takes effect were taken for 1.5 times the run's mean. They can be hundreds of times that.

**Fix.** The forecast also fits those trains at the largest size that a piece can have. They may use the room that is kept for moving pieces, which a node opens once no more trains will be triggered. The time left follows the last 32 trains if they are larger than the mean.

**Test.** `test_a_run_whose_trains_grow_ends_before_the_disks_are_full`.

**Wrong guess.** Keeping the worst case on top of the room for moves looked simpler. On the test's disks, that alone is more than all the room for trains.

**Cost.** A run ends with up to about a second of uncompressed beam unused. If its last trains grow and must also change nodes, they are saved, but sealing may wait for room.
