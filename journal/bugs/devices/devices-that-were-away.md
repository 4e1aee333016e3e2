# Moved devices, and servers that were away

A model that had not written the code found these on real processes. `test_moved_devices.py` and `history_eras_test.cpp` show them.

| How it showed | Cause | Fix |
|---|---|---|
| After its table's `server` was edited, a moving motor could not be stopped | Clients asked only the new server | If that one lacks the device, a stop goes to all the others |
| `save` dropped that motor from its file | A server says nothing of devices that it lacks | Such a device counts as out of reach, so `save` refuses |
| `history` gave a value as in force while its server was down, or did not drive it | Nothing marked the end of a server's life | Each era notes how long it has lasted, every second. Between eras, the value at the start is unknown |
| A full history had no value for a resting motor | Its only block was pruned | The next repeat of that value, or the one in memory, stands in |
| A killed Python server could not restart while a worker that it had forked lived | The worker shared the folder's lock | A forked child gives up its copy |

Other commands to a moved device still need the old configuration, or the old server's restart.
An outage in the middle of a history gets no line of its own, as before. The restart shows in `state`.
