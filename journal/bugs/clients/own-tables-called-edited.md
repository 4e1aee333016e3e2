# An export called its own ledger edited

A model that was testing the operator's tools found it.

**How it showed.** After `run edit`, a second export moved the untouched DA02 to `changed/`.

**Cause.** The exporter always writes the tables, and so gave its batch no listed files to compare the old ones with.

**Fix.** Publishing takes them from the manifest.

**Test.** `test_users_files.py::test_an_export_does_not_take_its_own_tables_for_edited`.
