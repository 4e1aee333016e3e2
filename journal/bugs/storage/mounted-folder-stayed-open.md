# A disk that was mounted on a running node's folder stayed open to others

**Found by** a model that tested 0.4.0. Another model fixed it.

**How it showed.** A stranger could read the frames that were rebuilt and recorded there.

**Cause.** `disks` were closed at each look, but the node's own folder only at the start.

**Fix.** It is closed at each look too, which comes before anything is stored there.

**Test.** `test_a_disk_that_is_mounted_on_a_running_nodes_folder_is_closed_to_others`.

**Cost.** One more `stat` for each look.
