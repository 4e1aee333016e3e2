# `down` left nodes running after `data_dir` had changed

A model that tested the operator's tools found it (known issue 3.54).

**How it showed.** With one node restarted under a new `data_dir`, `down` stopped only that one, and exited with 0.

**Cause.** It went by the file's path only if `data_dir` had led it to no node.

**Fix.** It goes by both, as the manual says.

**Cost.** If a file was edited to start a second hall beside the first, `down` now stops both at once.

**Test.** `test_down_stops_all_nodes_after_one_has_moved_to_a_new_data_dir`.
