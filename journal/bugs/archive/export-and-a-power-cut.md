# An export did not go on after a power cut

**Found by** a model, as it wrote tests that cut the power under a fetch, an export and the archive.

**How it showed.** After a cut between an export's first file and its first listing, the repeated command exited with 1, and said that the storage nodes did not have the same folder mounted. Nothing was lost.

**Cause.** The manifest's first line was synced only with later ones, but the catalog already called files written. A folder that has been written to and has no manifest is taken for another one.

**Fix.** An exporter syncs the manifest and the folder's own name before it calls files written. That costs two syncs for each job, mostly of nothing.

Wrong guess: that whoever writes the first line can sync it. While that exporter was paused, another saw the line and went ahead.

**Test.** `test_an_export_is_resumed_and_then_lasts` in `tests/system/test_archive_power_cuts.py`, which failed at two of its four points.
