# `open_run` gave a missing module's photons as 0

A model found it by comparing the manual's pages.

**How it showed.** In a folder of photon counts, `frames(train)` gave 0 for each pixel of a module that a partial train lacks. That is a valid count, so a mean over trains came out too low. The master file has 65535 there, and so has `open_run` for every other pixel with no count.

**Cause.** The decoder fills a missing module with 0 in any array of integers. The manual said so, in the same table that promised 65535.

**Fix.** The reader of counts fills such modules with 65535. `raw` and `offset` frames have no value to spare, and keep 0.

**Test.** `test_missing_counts.py`.

**Cost.** A script that sums counts without leaving out 65535 gets a larger wrong sum. It already did for masked pixels.
