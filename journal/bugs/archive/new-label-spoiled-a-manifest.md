# A new archive label made a whole run's folder incomplete

A model that was testing the operator's tools found it, and another fixed it.

**How it showed.** After `archive init` on an archive that had lost its label, `verify DIR` failed for a run that was partly freed, although all of its files were there.

**Cause.** The run is written to the "new" archive, which gets only the ranges that the hall still has. The exporter then ended the manifest by what it had listed itself.

**Fix.** A folder stays complete if it has been so before, and its manifest lists the other ranges with files that are there. The catalog is unchanged, so `run show` still counts only what the hall wrote under the new label.

**Test.** `tests/system/archive/test_new_label.py`.
