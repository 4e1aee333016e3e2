# A copy of settings with long names was too large for the relay

A model found this by reading. With several hosts, a request to etcd may have 256 KiB. A copy was cut at 100 kB, and one value of 64 KiB could come on top. But the request has each name a second time, in a condition, and all of it in base64.

With names of 200 bytes, the relay refused it, and the values never reached etcd. The names now count twice. `test_settings_with_long_names_are_copied_through_the_relay` shows it.
