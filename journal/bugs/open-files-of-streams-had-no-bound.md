# The open files of streams had no bound

Found by: an independent test of b7b3db12.

**How it showed.** Eight streams of 20,000 tiny files added 929 MiB to a daemon with `--memory 64MiB`.

**The cause.** The package opened every file at once, and a user was charged for none until its first read.

**The fix.** The package opens 256 at a time, and has at most 512 open. Each open file counts toward the user's share of 32,768.

**Test.** `TestAPassOpensFewFilesAtOnce`, `TestAUsersStreamsOpenNoFileBeyondTheShare`.
