# A run began on constants that no node in reach had

**Found by** a model that tested as an operator, and fixed by another.

**How it showed.** Both nodes with a module's constants were destroyed and written off. A new run was saved, and could not be fetched.

**Cause.** Builders keep constants in memory. A start was refused only once a node had reported them missing, and absent nodes report nothing.

**Fix.** A start is refused while all copies of a module's constants are on nodes that are not up.

**Test.** `test_no_run_starts_while_all_nodes_with_a_modules_constants_are_away`.

**Cost.** Until one of those nodes returns, a run needs a new dark run or `--processing raw`. It takes more losses than the hall aims to survive.

**Left open.** A model that reviewed the fix destroyed all three copies, and brought one of their nodes back empty. Starts were accepted for 10 s, from when the constants were placed anew until their loss was recorded.
That node is up, and reports are not consulted during a move. A former holder would have to report what it lacks of its former share.
