# A hall on one machine stopped when its temporary folder went away

A model that tested [etcd's gate](../launch-and-security/local-users.md) found it before any release had it. If `$TMPDIR` was removed, as at the end of a login or a batch job, all three
members were restarted and none could make a new folder for its sockets. The hall had no control nodes until it was restarted by hand. Nor did it start with a stale `$TMPDIR` or a read-only `/tmp`.

The gate now takes the first of `$TMPDIR`, `/tmp` and its node's folder in which it can make a folder.

A cleaner that removed the sockets but left their folder went unnoticed, and no new call reached etcd. That now restarts etcd too, after 3 s, since an etcd that is ending removes them itself.

`tests/system/test_etcd_sockets.py` shows both.
