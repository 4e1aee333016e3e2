# A long run that chose frames could not be fetched

`fetch` of any `--keep hits` or `--keep spots` run of over 32,768 trains exited with 1 and `HDF5: attribute already exists`. At 2 kHz that is 16 s. The folder had its frames, but no DA02.

The table is written a part at a time, and each part wrote the attribute that names the reasons. The test of parts used a run that keeps all frames, and every test of chosen frames was short.
It showed the first time that a check combined the two. The test of parts now runs with each `--keep`.

The same check found that a followed folder could differ from a plain fetch in one file of a further source, with all values equal. A program stores its pieces before the triggers' times are known.
A piece that is rebuilt gets its header from the verdict, which has those times if the detector gives its own IDs. `fetch` now leaves them out of every source's piece.

The first mend took each block's header from its verdict, and came with a test that passed without it: that hall had no IDs of its own. It also missed single trains.
Taking all headers from the verdicts would have changed the bytes of runs that earlier releases have fetched.
