# A failure that Python took for success

Found by: an independent test of the clients.

2027-01-09

In a program that ignores SIGCHLD, a failed `kettle.publish` returned `""`, and a trainer would then delete its checkpoint. `pull` returned the current folder,
and `watch` simply ended.

The kernel discards the child's status there, and `Popen.wait` says 0. Every function now needs the command's answer as well, which is printed only on success.
The error has the command's message, and the code 1 if the real one was lost. A shell around the command could have passed the status on, but would
stand between the command and its signals.

`test_a_failure_is_raised_although_its_status_is_lost`, which `TestEachFunctionOfThePackage` runs, shows it.
