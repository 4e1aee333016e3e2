# `salvage` skipped deep folders

A model that had not written the code found it. A named disk with `var/lib/trainline` was passed over in silence, if another argument had runs.

**Cause.** The search ended four levels down.

**Fix.** It has no limit, and visits each folder once, so links cannot lead it in a circle.

**Test.** `test_nodes_folders_are_found_at_any_depth_and_past_a_circle_of_links`.

**Cost.** Naming a whole disk walks all of it, and a folder there that cannot be read gives exit 1.
