# A sealed file changed under its reader

**Found by** a model that tested 0.3.1 on real processes.

**How it showed.** A module had a file on each node, and one node was drained. An h5py reader of the neighbouring file then got train IDs of 0, with no error.

**Cause.** A node has one file for each module and range, so that file had to grow. It was appended to and sealed again in place, which punched out the HDF5 metadata that the reader was using.

**Fix.** Before the first write to a file that was HDF5, and after it has lost its `.h5` name, the node asks the kernel for a write lease. That is refused if anybody else has the file open. A copy then takes
the file's place, and the reader keeps the old one.

**Test.** `AFileThatGrowsStaysAsItWasForItsReaders` in `tests/unit/files/shelf_test.cpp`.

**Rejected.** To keep the old metadata in the file would need a new file format. To copy every file that grows would double what a repair writes.

**Cost.** The copy counts as one write, so a large file can make its node look stalled meanwhile.
**On a tight disk.** At first the file was still changed in place if the disk lacked room for twice its size, so the reader got the same zeros. The write is now refused, and repair tries again until the reader has gone.
That costs time without redundancy, for which `status` names the file.
The test is `AFileThatCannotBeCopiedDoesNotGrowUnderItsReader`. A drain on a real hall with a tight disk also waited, and ended once the file was closed.

**Without leases.** There nothing shows a reader, and a file that could not be copied was still changed in place. A model found that by reading this entry. The write is now refused there too, so such a disk needs room for twice the file before repair can grow it.
The test is `WithoutLeasesAFileThatCannotBeCopiedDoesNotChange`.
