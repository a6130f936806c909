# The identifier of a part

Found by: a tester of the operator's tools, on real daemons.

**How it showed.** After a pull with `--exclude`, `pin`, `ls` and `verify` said that the node had nothing of the identifier that the pull
had printed. They said the same of `hf://ORG/NAME`.

**Cause.** They knew only the identifier of a whole listing.

**Fix.** A part's identifier chooses its release. `rm` would then remove more than was named, so it refuses, and says which release to name.
The `hf://` is ignored.

**Then.** A tester of this fix added a folder with just those files. Its `unpin` also unpinned the hub's release, and its `rm` was refused.
A part now counts only if no whole release has the identifier.

**Cost.** None.

**Tests.** `TestTheIdentifierOfAPartChoosesItsRelease`.
