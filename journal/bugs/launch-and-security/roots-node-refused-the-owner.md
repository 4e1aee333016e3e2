# A node that root started turned the hall's owner away

**Found by** a model that tested 0.4.0. Another model fixed it.

**How it showed.** Root restarted a front-end in another user's hall. `up` called it ready, and all later trains lacked its module.

**Cause.** A node admitted its own user, root and `hall.users`. The owner counted only as a server to call, and only for callers who were listed.

**Fix.** A node of root or a listed user also admits the user who owns both `data_dir` and a node's folder, and that user may call it.

**Test.** `test_a_front_end_that_root_starts_serves_the_owners_hall`.

**Wrong guess.** That owning a configured node's folder was enough. A model that tested this got in as a user who was no longer listed, and as a stranger who made a node's folder first.

**Rejected.** Refusing root would have stopped halls that root runs from restored folders.

**Cost.** A look-up of each node's folder for a caller who is not listed.
