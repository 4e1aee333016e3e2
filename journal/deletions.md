# Every place that deletes, truncates, punches or renames

Found with `grep -rE 'unlink|truncate|remove|rename|punch|rmdir|resize_file|ofstream|TRUNC|DELETE FROM'`
over `src/` and `python/trainline`. [storage-identity.md](storage-identity.md) explains labels and promises.

## Storage nodes

Every call below goes through `GuardedShelf`. It refuses unless the folder at the node's path is the
one that was examined and found to be this node's, and the run's folder has the catalog's identity
for that run. `PieceFile` then refuses a file whose first page or train IDs are another run's.

| Place | Does | Why it is safe |
|---|---|---|
| `RangeRepair::withdraw`, a deleted run | Unlinks files | The catalog lists the run's identity as deleted, and the folder's label has it. A folder of a run that the catalog merely does not know stays |
| `RangeRepair::free_frames` | Unlinks a freed range's module and parity files, or seals them down to their unlisted pieces | An exporter has found their verified copies in the archive under this ledger ([archive.md](archive.md)). Its order arrived within the last minute, and no pass has used it yet. **Was unsafe:** a proof of any age would do |
| `RangeRepair::withdraw`, a range past the run's end | Nothing | **Was unsafe:** a stale catalog ends a run too early ([absence.md](absence.md)) |
| `RangeRepair::withdraw`, files of other nodes | Unlinks files | Every node of the placement has promised, after reading its copy, which is none of this node's files. **Was unsafe:** it went by the catalog alone, and later took a link for a copy |
| `RangeRepair::withdraw`, `finish_files` | Renames between `.h5` and `.sealed` | No byte changes. `open` has merged any file that had the other name |
| `RangeRepair::finish_files`, parity | Drops rows of other nodes, by `seal` | The same promises. **Was unsafe** in the same way |
| `RangeRepair::finish_files`, modules | Drops attempts, by `seal` | The train's verdict, checked against the catalog's digest, names another attempt, in a run that has had no train in doubt. **Was unsafe** for lost and cut trains. A file is sealed only when it holds its whole share |
| `write_seal` | Truncates after the last record, punches gaps, rewrites the first page | It touches no kept record. The file has its `.log` name meanwhile, so a failure or crash leaves a log that is sealed again. Gaps hold dropped records, or bytes that fail their checksums |
| `Log::add` | A second record of one key supersedes the first | A key names one attempt, whose bytes are fixed. The old record is punched only at the next seal, which checks the digest against the verdict |
| `PieceFile::roll_back` | Truncates after a failed append or seal | To the size before that call, by descriptor. Nothing beyond it was acknowledged. Appends never rewrite a page |
| `PieceFile::load`, `reopen` | Renames a damaged file to `.log` | No byte changes. This can also happen in another node's folder, or before the catalog is known, when a reader meets damage |
| `PieceFile::absorb` | Unlinks a second name of one file | After its intact pieces were appended to the first, and synced. Neither may be another run's. **Was unsafe:** the first could be a link to the second |
| `remove_spare` | Unlinks a file's part on another disk of the node | Each piece was read from the part that stays, which is looked up again and is another file. **Was unsafe:** a link showed one file on two disks |
| `RunFolders::remove` | Unlinks a label, removes the folder | The run is deleted, the label has its identity, and none of its files is left. `rmdir` spares anything else there |
| `PartFile` (labels) | Truncates and unlinks `NAME.part`, renames it over `NAME` | The draft is locked, and synced before the rename. An intact label is never replaced |

Between the check of a label and the call itself there are a few microseconds in which a mount can
land. A file's own first page is checked after it has been opened, which narrows that to the step
from that check to `unlink` or `rename`.

## Control nodes

| Place | Does | Why it is safe |
|---|---|---|
| `MemberDisk::clear_for` | Renames etcd's data aside before the node rejoins | Another cluster's data is kept for good, under a fresh name. This cluster's is kept as the previous copy, and only a copy that is no further on is discarded. It refuses if another folder has taken the path. **Was unsafe:** it erased the data first, and an earlier `member-of-ID` too |
| `MemberDisk::note_progress` | Removes the previous copy | Once the new data has got at least as far, and only in the same folder |
| `MemberDisk::prepare_to_be_copied`, `remove_sole_survivor_mark` | Renames etcd's store aside, and removes the operator's mark | On the operator's order. The store is kept, and replayed from the log |
| `write_note` | Renames a draft over a note | Synced first |
| etcd itself | Purges old logs and snapshots | Behind a snapshot. It works in the folder that it started in. **Was unsafe** under a late mount |
| `CatalogKeeper` | Compacts the log | Behind a snapshot that holds all of it |
| `Catalog::execute(Hold)` | Drops a range's verdicts | Two or more storage nodes hold its ledger block |
| `DiskCatalogFile`, also on storage nodes | Renames a draft over its copy of the catalog | Synced first, named after the hall, and refused if another folder has taken the path |
| `SpareRoom`, also on storage and device nodes | Truncates `spare-room` | It has no contents |

## Device servers

| Place | Does | Why it is safe |
|---|---|---|
| `Backlog::Half::truncate` | Empties a half of the backlog | After SQLite has taken its entries. By descriptor. **Was unsafe:** by path, so a late mount could empty the real one |
| `HistoryStore::prune`, `SettingsStore` | Delete the oldest history and commands | The documented limits on their size |
| `FolderOwner::adopt` | Renames a draft to `owner` | Synced first. A folder that names another server or hall is refused before that |

## Builders, the launcher and clients

| Place | Does | Why it is safe |
|---|---|---|
| `MappedConstantsCache` | Renames drafts, removes old runs' folders in `data_dir/.cache` | Copies of what storage holds. Each is checked against the catalog's digest before use |
| `Upkeep::drain` | Makes and unlinks `drain` | An empty mark, on the operator's order |
| `Supervisor`, `LogFile`, `Companion`, `etcd.pid` | Replace start-up output, rotate logs, rewrite the broker's settings | Diagnostics, and files made anew at each start |
| `disk_probe` | Unlinks a file | Its own temporary one |
| `credentials.cpp` | Renames a draft folder or file | Renaming never replaces a folder that holds something. Files are synced first |
| `fetch` (`PartFile`) | Renames a draft over an earlier copy | Only once the draft is whole and synced. A folder with a module file of another run or hall is refused. **Was unsafe:** another hall's run of the same number was replaced |
| The exporter | Renames a draft into the folder, and removes folders of drafts | The draft has been read back. A file that is in its way and wrong is moved to `changed/` |
| `settings save`, `image`, `live --image`, `init --force` | Replace the file that the user names | A draft is renamed over it. **Was unsafe:** they truncated it first |
| `child_stages.cpp`, `overlay_file.cpp` | Truncate | Files that exist only in memory |
