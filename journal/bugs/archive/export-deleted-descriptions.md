# An export deleted the geometry and master files of a fetch

A model that was testing the operator's tools found it.

**How it showed.** A fetch with keys that were stated after the run wrote both files. An export by nodes that had not been restarted deleted them, and said nothing.

**Cause.** `renew_descriptions` removed each listed file that had no draft, also when no draft could be written at all.

**Fix.** They then move to `changed/`, and the command says so. Leaving them in place was rejected: without the keys, nobody can tell whether they cover all of the folder's frames, or are an earlier release's mirror image.

**Test.** `test_changed_keys.py::test_an_export_keeps_descriptions_that_it_cannot_renew`.
