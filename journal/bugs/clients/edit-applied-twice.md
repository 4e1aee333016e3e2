# An edit of labels whose answer was lost could undo a later one

A model suspected it from the code. Another showed it with a scripted control node, not on real processes.

**How it showed.** `run edit` took effect, but its client heard nothing until a colleague had changed the same label. It then made its edit again.

**Cause.** The client knew of its success only by finding its own values in the catalog.

**Fix.** If it has missed an edit that may have been its own, and one of its labels has changed since, it ends with exit code 4 and changes nothing more.

**Tests.** `tests/unit/client/lost_answers_test.cpp` loses the answer of an edit, a tuning, a deletion and a give-up, and repeats each request late. Only the edit failed.

**Cost.** None otherwise.
