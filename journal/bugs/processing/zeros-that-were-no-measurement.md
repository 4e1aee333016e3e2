# Zeros that were no measurement

**Found by** a model, reading the manual.

**How it showed.** h5py and EXtra-data read a bad pixel of a `photons` run as 0, if it had neither gain stages nor imported constants. `open_run` gave 0 for a missing module of a `raw` or `offset` run.

**Cause.** The loops for one gain stage treat a bad pixel as dark, and only `open_run` marked it afterwards. It marked missing modules only in counts.

**Fix.** The corrector stores 65535 in bad pixels, as it does with gain stages. A missing module is 65535, or −32768 in an `offset` run, as in the master file.

**Tests.** `reference.photons` now expects 65535, so every comparison of stored counts checks it. `test_a_missing_module_is_never_dark` in `test_reading.py`.

**Cost.** Bad pixels pack a little worse than zeros did. Stored files of earlier releases keep their zeros, with `image/mask` beside them.
