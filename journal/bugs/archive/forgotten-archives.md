# The hall forgot where its freed runs were

Found by a model that tested 0.3.1 as an operator.

**A new archive.** With the control nodes restarted first, every freed run was said to be in the new archive, which did not have it.
The coordinator paired the label that the exporters read at their old path with its own new path, and took that for a move. An exporter's poll now names the path too.

**Going back.** After older catalogs were put back, `fetch` said that a run which had been freed meanwhile had no copy. Only the catalog notes a freeing, and `fetch` turned to the archive only on its word.
It now tries each of the run's archives before it gives a train up, and names them if that fails too. They come last, after the usual patience with storage, since a mount that hangs must not stop a fetch that the hall could serve.

The cost is that wait, once for each fetch.

Tests: `test_freed_runs_stay_in_the_former_archive_whichever_nodes_restart_first` and `test_a_catalog_from_before_the_freeing_finds_the_trains_in_the_archive`.
