# `down` left nodes running after `data_dir` had changed

A model that tested the operator's tools found it (known issue 3.54).

**How it showed.** With one node restarted under a new `data_dir`, `down` stopped only that one, and exited with 0.

**Cause.** It went by the file's path only if `data_dir` had led it to no node.

**Fix.** It also stops the processes that have the file's path and its `base_port`.

**A failed attempt.** The first fix always went by the path alone. A model that reviewed it saw `down` stop both halls, once a file had been edited to start a second beside the first.

**Cost.** A third name for each process. Nodes of earlier releases lack it, and so need a second `down`.

**Tests.** `test_moved_data_dir.py`.
