# A signal that ended Python's holds

Found by: an independent test of the clients.

2027-01-09

A program handled Ctrl-C, or a scheduler's warning, and went on. The folders from `kettle.hold` and `kettle.watch` vanished under it.

Such signals go to the whole process group, which had the commands that hold the folders. Those now run in a session of their own, and still end with the
program, because its pipes close. `pull` and `publish` stay in the group: a signal fails them loudly, and they must not outlive a job that is killed.

`test_a_folder_outlasts_a_signal_that_the_program_handles`, which `TestEachFunctionOfThePackage` runs, shows it.
