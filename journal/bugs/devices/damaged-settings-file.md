# A damaged settings file stopped its server

A model that had not written the code found this. With a bad page in `settings.sqlite`, a server exited at every start until its folder was emptied, so none of its devices could be stopped.

The server now renames the file and its backlog, and starts as with an empty disk. Its drivers wait for a user unless the control nodes' copy is known to be whole. They also wait if there is no copy at all, which an empty disk would take for a first start.

`test_a_damaged_settings_file_is_set_aside_and_the_copy_takes_its_place` shows it. The log of commands stays in the renamed file. Damage that appears while the server runs makes settings end as `unknown` until it is restarted.
