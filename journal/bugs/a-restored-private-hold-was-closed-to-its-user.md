# A restored private hold was closed to its user

Found by: a reading of the code

**How it showed.** After a restore that kept modes but not ACLs, as `tar` does, the user could not enter the folder, and the group could.

**Cause.** The ACL was set again only if the mode looked wrong, and an ACL's mask shows as the group's right to enter.

**Fix.** Every start sets it again.

**Test.** `TestAPrivateHoldIsItsUsersAgainAfterARestoreWithoutACLs`.
