# A paused control node brought back an earlier setting

A model that had not written the code found this on real processes. One control node was paused while a speed was set to 50 and then to 2. When the server's disk was replaced later, the speed was 50.

The put of 50 had timed out and been repeated elsewhere, but still lay in the paused node's socket. It had no condition, so it took effect after the put of 2. Stop marks and the removal of a copy were sent in the same way.

Each change now holds only if its keys, and the key that each life of the server writes first, are no newer than the last answer that the server had from etcd. A change that fails so while the server still waits for it is sent again with the new revision.
That costs a comparison for each key, and a second request at a server's start. One comparison over all of a server's keys would be simpler, but etcd would read them all for each setting.

`test_late_settings_copy.py` shows it.
