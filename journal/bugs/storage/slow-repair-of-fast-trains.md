# At 2 kHz, repair beside a run was slower than the beam

**Found by** a model that checked 0.5.0 under load. Another model fixed it.

**How it showed.** Runs stayed unprotected for as long as the hall recorded. With one of four disks emptied, 10 s of beam took about 55 s to rebuild beside a run, at a load of 90.

**Cause.** Each train was ordered from a helper, which asked for each piece alone. Beside the beam, a node reads for others one step at a time, with a rest after each. So the count of pieces set the pace, and not their bytes.

**Fix.** Above 100 Hz, a node rebuilds trains whose pieces are at most 16 KiB itself, and asks for up to 256 at once, as `fetch` does. The same refill took under 8 s at the same load. Each figure is one run.

**Test.** `AreRebuiltBesideARunFasterThanTheyCame`, in which a quarter of the share had come before. `AreRebuiltThoughAHelperFailsMeanwhile` passed before too.

**Cost.** For such trains, the node takes in the whole train in place of its own share. Fast trains with larger pieces go as before, and were not timed.
