# A run lost its geometry while the configuration was being saved

A model that had not written the code found it, with real processes.

**How it showed.** A run that the console or Python started while the file was empty had no geometry, and so no master file.

**Cause.** Each start reads the geometry anew, and an empty file is a valid configuration.

**Fix.** The start is refused if the file now has no geometry and the default detector, while the client knew another detector, or a geometry and the file is empty.
A file that is cut off between its `[detector]` and its `[geometry]` still looks like one whose geometry was removed on purpose.

**Test.** `tests/system/test_emptied_configuration.py`.

**Cost.** A client whose file is changed to the default detector with no geometry must be restarted before it starts a run, as its hall must.
