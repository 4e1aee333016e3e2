# `fetch` and `export` destroyed files of the user's

A model found these by testing the real programs as an operator. `tests/system/test_users_files.py` shows each.

| How it showed | Cause | Fix |
|---|---|---|
| A user's `.drafts` in the target folder was removed, and by `export` also `.drafts-old` | Drafts were known by their folder's name alone | Only files with the names of this run's drafts are removed, and folders only when empty. An exporter's folder must end in its 16 hexadecimal digits. What is in the way is named, and the command fails |
| Another program's `manifest.jsonl` with no newline was overwritten | Any last line without an end counted as torn | A first line counts as torn only if it begins like ours, zeros apart |
| After the geometry file was edited, each `export` failed with "reads back wrong" | The edit was left in place, as by `fetch`, and then failed the last check | An export moves it to `changed/`, like any other file that is not as it was written, and the command names that folder |

Rejected: to leave the edit in place and skip its check. Damage looks the same, and would have been called "read back and checked".
A mark in `.drafts` would not do either, since 0.3.1 left only copies there with none.

Cost: after an `export`, a refined geometry must be taken back from `changed/`.
