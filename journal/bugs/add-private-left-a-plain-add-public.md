# `add --private` left a plain add public

Found by: an independent test of access.

**How it showed.** A user forgot `--private` and repeated the command with it. That exited 0, and everyone could still pull the files.

**The cause.** The new entry took over the earlier public listing, and nothing looked at that.

**The fix.** `--private` exits 2 if this machine has a public addition or a published release with one of its files of 1 MiB or more, or if it has nothing that is not public already.
The message names the file and the release, and says how to end that. Withdrawing the earlier addition by itself was rejected: other machines may have pulled it, so exit 0 would still not be true.

**Other places checked.** A file that a public origin has served, such as a public base beside a private fine-tune, is no secret and stops nothing.
What 0.2.0 recorded for such a pair of commands is the same as for a plain `add` alone, so an upgrade cannot close it. `kettle ls` shows it as public.

**The test.** `TestAPrivateAdditionOfWhatIsAddedForAllIsRefused`.
