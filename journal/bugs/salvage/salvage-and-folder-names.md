# Salvage wrote inside an archive, and passed over a backup

A model that was testing the operator's tools found it.

**How it showed.** `--to archive/new` was accepted. A backup in `r2024/` gave no runs.

**Cause.** Only the target itself was checked for an archive's label. The search ended at any folder that was named like a run.

**Fix.** Every folder above the target is checked, and a run's folder is searched too.

**Test.** `test_salvage.py::test_nothing_is_salvaged_to_a_folder_inside_an_archive` and `test_a_backup_is_searched_although_it_is_named_like_a_run`.
