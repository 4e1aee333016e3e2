# Disks that were taken from another hall, or overlooked

A model that had not written the code found these by following the manual. The tests are in `tests/system/test_whose_disks.py`.

| How it showed | Cause | Fix |
|---|---|---|
| A restored copy of a hall emptied the original's disks | Its roll named them, so they were `leaving`, and their labels were its own | The roll on each disk names the node folder that uses it. A disk that is not listed is left alone while that exists |
| A new hall with the same `disks` took over a running hall's runs, and could delete them | An empty `data_dir` adopts the catalog on its disks | Not while that other node holds the lock on its folder |
| "Runs survive any one disk", while one had all earlier runs | Files in `data_dir` stayed there, even if it was on a listed disk | They are then moved, as from a `leaving` disk |
| A read-only disk that was being removed vanished from `status`, and `fetch` called its files gone | Only `leaving` disks in use were shown, and listings did not say that a disk was out | It is shown as `failed`, and its trains are "out of reach" |
| Runs went into a bare mount point behind a symbolic link | The link was taken for the mount point | Links are resolved |
| After the first of these fixes, a disk that was taken out as `data_dir` was moved by copying kept its files, but was not listed, so it seemed safe to unmount | The old `data_dir` looked like an original | It is listed while it has files, unless that other node is running |

## Wrong guesses

A lock on each disk's folder is the obvious guard, but an open descriptor keeps a dead disk from being unmounted. Refusing every disk that names another `data_dir` would break the move of a `data_dir` by copying it.

## Cost and what is left

`disks.json` gains `home`. A disk that only an older release has used names no folder, so it is emptied only after it has been listed once. A read-only disk was not read until [later](read-only-disks.md).
