# Other people's files were taken for second copies

**Found by** a model that tested 0.3.1 on real processes.

**How it showed.** A user's `CORR-R0001-AGIPD00-S00000.h5`, put beside a raw run's stored files, was deleted at the next fetch. Another hall's `RAW-R0001-JNGFR01-S00000.h5` hid the node's own
intact file, which the node then rebuilt and appended to twice a second. With one other node down, the run could not be fetched.

**Cause.** A module's file has 62 possible names, and whatever had one of them counted as that file. A twin was removed unless it bore another run's label. If it did, the whole listing of the file failed.

**Fix.** A file with an `.h5` name is the run's only if its label, its index or a record says so (`files/file_owner.h`). Others are passed over. A twin is removed only once each of its pieces has been read
back from the file that stays, and one with other bytes for the same trains is kept. A plain file under the very name that the run needs is renamed, not overwritten.

**Tests.** `tests/unit/files/strangers_test.cpp`.

**Cost.** Up to 128 MB of a stranger is searched for records when it is first seen. A file of the run's own that is wrecked beyond recognition while its node is down is kept as `.aside-N`.
