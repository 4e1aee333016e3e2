# Salvage dropped a scan's steps

`salvage` wrote a scan with no group `STEPS`, and exited with 0, although the folders' copies of the catalog had the steps. The motors' positions for each step were then lost with the hall.

It builds a run anew from a few of the catalog's fields, and the steps were added to `Run` later than that list. The tests of steps covered `fetch`, `export` and the loss of all control disks.

It was found by comparing every dataset of a salvaged run with the fetched one: `test_the_parity_makes_up_for_each_storage_node`. That comparison found no other difference, with spots, I(q), a source and two further detectors.
