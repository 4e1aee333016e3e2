# Freed trains were called lost, if no copy of the catalog knew of them

A model's review noted that storage nodes delete and free even when their copy of the catalog cannot be written. Another model then showed the harm on real processes.

**How it showed.** No storage node could write its copy, a run was saved and freed, and all control nodes lost their disks. The ledger then called all 22 saved trains lost, and the export was stuck. The archive's files were left alone.

**Cause.** Trains that the restored catalog had no verdict for were decided by their pieces, and freeing had removed those.

**Fix.** The nodes keep a freed range's ledger. In a hall with an archive, a node that has an open range's ledger but none of its frames now proposes those verdicts, as it does [after a merge](../catalog/merge-reopens-trains.md).

**Test.** `test_unwritable_catalog_copy.py`.

**Rejected.** Not freeing until the copy is written. A full disk could then never be emptied, and one node's bad folder would fill its disks.

**Deletion** is left as it is. At worst, a run that a user deleted is listed again, without its files.

**Cost.** After a recovery, each node looks for the ledgers of the open ranges.

**`verify` afterwards.** In 1 of 8 tries it kept failing, though every train was saved and the run archived. The run had gone on, so its last freed range had gained trains, and `verify` turned to the archive only for a range with no frames on storage.
With long files that happened every time, which the test now uses. In a run that has been in doubt, `verify` looks in the archive for the trains of which storage has nothing, once that lists the range. It checks the others on storage.
