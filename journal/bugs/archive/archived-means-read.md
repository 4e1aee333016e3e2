# "Archived" was said of what was no copy

Found by models that tested and reviewed 0.3.1 without having written it. In each case the hall, or a user who believed it, then removed the good copy.

| How it showed | Cause | Fix |
|---|---|---|
| Symbolic links to the nodes' files were archived, and the files freed | A file was kept if it read right | A link is replaced by a copy, and is neither listed nor freed for. A folder may be a link, unless it leads into a node's store |
| `export` into the archive said "all read back" of a damaged file | It only reopened the archive's own export, whose ranges stayed listed | It waits for that export, and is then one of its own, which reads every file |
| `export` into a former archive hung, and the run was no longer called archived | The same reopening, which no exporter served | The same |
| `export` wrote into the archive's bare mount point | Only the archive's own export looked for the label | Any export there does, and `fetch` refuses it |
| `run delete` said "It is archived" of 2 trains of 30 | It compared sizes, in the newest export, before a question that may wait for ever | It checks the choice and the count, reads every byte, tries every export, and looks again after the answer |
| An edit of a fetched folder's constants damaged an export | They were one writable file | Shared constants are read-only, and none are shared between a user's folder and the hall's |

Not chosen: to have `export` mark all the archive's ranges as missing. Nobody writes a freed range for the archive, so those would not have been read, and a failure could not have been withdrawn.

A model that tested this fix found two faults in making it an export of its own. It failed if one storage node could not reach the archive, because only the archive's own jobs avoided such a node; now these do too.
And `run show` named the folder twice. A first mend fell back on such a node if no other had an exporter, and failed now and then: those exporters start with the order, and its may be first.

## Cost

`run delete` reads for up to 60 s for each export. It does not call a larger one archived, and names `verify DIR` instead: a hall that needs room cannot wait for hours.
Each export outside the archive has constants of its own. `BeginExport` has a new field, so that older logs give the same catalog.

## Tests

`test_only_copy.py`, `test_export_into_archive.py`, and `test_constants_are_shared_read_only_and_never_with_an_export`.
