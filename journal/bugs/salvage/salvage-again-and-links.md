# `salvage` kept poorer files, and followed any link

**Found by** a model that tested as an operator, and fixed by another.

| How it showed | Cause | Fix | Test, in `test_salvage.py` |
|---|---|---|---|
| After a salvage with no catalog, one with a catalog left the empty results | The manifest's batches looked current | Without a catalog, batches get a number of label edits that no run has, so whoever has a catalog renews them | `test_a_salvage_with_a_catalog_renews_what_one_without_has_written` |
| It walked wherever links led, and exited with 1 for any that led nowhere | It took every link for a folder | It follows a link only if that has the name of a hall's folder or file, or leads straight to a folder with such | `test_only_links_that_may_be_a_halls_are_followed` |

**Rejected.** To follow no links. A node's folder, its `runs` and a disk may each be one.

**Cost.** A folder that is deep behind another link must be named. A folder that 0.5.0 salvaged without a catalog is not renewed.
