# A configuration without `id` reached another hall

A model that tested the guards found it. A file that had no data yet was taken for a copy of the running hall's if their IDs were equal, and two missing IDs were equal. So `run delete` with it deleted the other hall's run.

A file without an ID now reaches only the hall that stores in its `data_dir`. Real copies of such a file need an `id`. `test_no_command_reaches_another_hall` in `tests/system/test_hall_id.py` shows it.
