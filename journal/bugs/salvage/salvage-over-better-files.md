# `salvage` replaced better files

A model that had not written the code found it. With no copy of the catalog, `salvage --to` an archive replaced a relabelled run's results and labels by none, and exited with 0. For an open run it wrote a ledger that called archived trains lost.

**Cause.** A salvage is a fetch from a catalog that it makes up, and a fetch renews whatever differs from its catalog. The guard compared only the sum of the bytes, only if the folder had tables, and in part after the writing.

**Fix.** It refuses an archive. Before it writes to any other folder, each batch there must have the trains, bytes and labels that it would write itself.

**Tests.** `test_a_poorer_salvage_leaves_a_fetched_run_as_it_is`, `test_it_refuses_to_write_into_an_archive`.

**Cost.** It no longer completes a folder that was fetched while its run recorded.
