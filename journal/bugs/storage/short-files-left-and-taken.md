# Short files stayed too long, or went too early

`tests/system/test_short_files.py` shows each.

**Trains twice.** Found by a model that tested the clients. `fetch --follow` was interrupted after it had named a short DA01 and DA02, and before it listed them. The next one exited with 0 and left them beside the whole tables,
so EXtra-data could not open the folder. 0.3.1 wrote such a batch again. Since tables [must agree in form](../clients/readers-misread.md), a resumed fetch joins it with the others instead, and a join took unlisted files out only if they were frames.
It now takes unlisted tables too. They have no checksum to prove that nobody has edited them, so they go to `changed/`.

**A fast clock.** Found by a model that reviewed the code. A client whose clock was three minutes ahead joined short files at once, under their readers. `fetch` now goes by the hall's time, also to judge whether a run is about to end.
