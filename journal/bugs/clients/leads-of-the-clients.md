# Leads about clients and tools

Models that tested release 0.5.0 left these, and another tried three of them on real halls.

| Lead | Result |
|---|---|
| `fetch --trains 9223372036854775807:` does not return on an open run | Reproduced and fixed. That train's range has no number that fits, so the search for files to join went back to the run's start and walked on from there. It now stops at the trains that were fetched. `test_far_trains.py` |
| A stranger's `fetch` exits with 1, not 2 | Reproduced and fixed. The handler of the folder's errors also caught "another hall". `test_another_user_can_neither_change_nor_read_anything` |
| A listed user's `disown` exits with 4 | Reproduced, and open. etcd's gate hangs up, which looks like a lost answer. Refusing by `hall.users` alone would turn away a listed user who runs the control nodes. `test_known_local_users.py` |
