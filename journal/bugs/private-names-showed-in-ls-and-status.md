# Private names showed in `ls` and `status`

Found by: an independent test of access.

**How it showed.** `ls` showed other users a repository's name after it had turned private. A pin whose record could not be written again put its name in the warnings of `status`.

**The cause.** `ls` went by the saved listing, which was public. The warning quoted the name.

**The fix.** Other users' `ls` hides a name that the origin has refused, unless a pin keeps it public. The warning has no name.

**Other places checked.** The operator's view is unchanged, so that the release can still be pinned as public.

**The tests.** `TestLsHidesARepositoryThatHasTurnedPrivate` and `TestAPinThatCannotBeMendedDoesNotShowItsName`.
