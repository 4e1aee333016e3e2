# The console acted twice, and claimed what it had not checked

Found by models that tested 0.3.1 without having written it, most of it in Chromium. The tests are in `test_console_truth.py`.

| How it showed | Cause | Fix |
|---|---|---|
| One click moved twice, or said "Not applied" while the motor moved | Chromium sends a POST again if the connection closes before the answer | The page gives each command a `request_id`, and a repeat gets the first answer. A console that has restarted since the click says `unknown` |
| A freed run was "on disk" in green, also with its archive gone | The quick check skipped freed ranges | It checks their files' indexes in the archive, and the page says that they have no other copy. The check has threads of its own, since an archive can hang |
| The ledger page stayed green for a minute with two storage nodes down | It asked once a minute | It also asks when a storage node comes or goes, and shows the time |
| Saving a label wiped text typed meanwhile, or undid a colleague's edit | The form sent all three labels, and was made anew on any change | It sends, and keeps, what has been typed |
| An open panel showed 20 deg as 20 µm after a restart | The schema was read once | It is read again whenever the state is set |
| A script's search for `alarm` or `locked` found nothing while no page was open | It was answered before any state had come | It waits for them |
| Confirming Stop on one run stopped the next | The request named no run | It names the run that was shown |
