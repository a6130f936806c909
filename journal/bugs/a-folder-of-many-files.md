# A folder of many files

Found by: a tester of publishing, on real daemons

**How it showed.** `publish` and `add` of 20,000 files failed with "too many open files". With a limit of 1,024, a thousand were enough, and an ordinary
user's share of the daemon's descriptors was smaller still.

**Cause.** The daemon opens no path that a caller names. So the command opened every file and passed them all, and both kept them open until the end.

**Fix.** Only the first 64 are passed like that. The daemon asks for each of the others when it reads it, and closes it at once. The last comparison with the
originals therefore also notices a file that has been replaced. `pull`, `path`, `run`, `pin`, `verify` and `drain` were tried with 20,000 files under a limit of 1,024.

**Cost.** A few round trips on the local socket for each such file. An addition of more than 64 files makes no progress while its command is suspended.

**Test.** `TestAFolderMayHaveMoreFilesThanAProcessMayOpen`.
