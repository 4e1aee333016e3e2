# An observer could disturb other observers' subscriptions

A model that tested the guards found it. All observers have one certificate, and a device server tells them apart by a random name. That name was in the subject of the answers,
so an observer who subscribed with a wildcard learnt it, and could close another's subscriptions.

The expected failure asked that NATS refuse the wildcard. Its permissions cannot allow each single subject and forbid `*`. Nor is there a need: an observer may read those values anyway.
The subject now holds a digest of the name, and the name travels only in questions, which observers cannot read.

`tests/system/test_observers_names.py` shows it.
