# Folders passed `verify` with too few trains, or too many

Found by models that tested 0.3.1 without having written it.

| How it showed | Cause | Fix |
|---|---|---|
| A fetch into an exported folder left out given-up trains that had come back: 23 of 60 | Exports never noted `given_up` | They do. A fetch also renews an older export that has fewer trains or bytes than the run |
| An export into a folder that 0.2.0 had followed a run into gave 119 trains of 60 | Short files were known by their numbers, and 0.2.0 numbered them like ranges | They are known by their first train. `verify` reports doubled trains, and a fetch joins them |
| A fetch into the folder of a failed export gave 32 trains of 40. The model that fixed the first row met this in its test | An export lists ranges in any order, and a fetch went on after the last | It fills the gaps, and `verify` reports them |
| `verify` passed a folder with another run's `hits.h5`, which EXtra-data merged | It looked only at names like its own | It takes the files that EXtra-data takes |

Wrong guess: that counting trains would do for older exports. A train that was given up in part was counted already.

The tests are in `test_fetched_folders.py`. That of 0.2.0 writes such a manifest itself; the case was not run with that release's program. The fixes cost nothing, but a user's own `.h5` beside a run's files now fails `verify`.
