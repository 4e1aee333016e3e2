# An idle console woke twice a second

`test_live_work_starts_with_the_first_viewer_and_ends_after_the_last` found it, before it had reached a release.
To tell its own pause from a device server's, the console had begun to read the clock every 500 ms, also with nobody connected. It now does so only while a read or a viewer waits for it.
