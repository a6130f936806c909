# A restored private hold was closed to its user

Found by: a reading of the code

**How it showed.** After a restore that kept modes but not ACLs, as `tar` does, the user could not enter the folder, and the group could.

**Cause.** The ACL was set again only if the mode looked wrong, and an ACL's mask shows as the group's right to enter.

**Fix.** Every start sets it again.

**Test.** `TestAPrivateHoldIsItsUsersAgainAfterARestoreWithoutACLs`.

**Then.** An independent test of the operator's tools showed that the linked weights had lost their ACLs too, so the user could read only the small files. A start now names the user again on each
held file that is closed and lacks that entry. It costs one `open` for each file of another user's private hold (`TestAPrivateHoldsWeightsAreItsUsersAgainAfterARestoreFromTar`).
