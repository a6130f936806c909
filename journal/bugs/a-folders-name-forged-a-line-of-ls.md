# A folder's name forged a line of `ls`

Found by: an independent test of access.

**How it showed.** A user pulled into a folder with a line break in its name, and root's `ls` showed the rest as a line of its own.

**The cause.** The report is cleaned of control characters as a whole, which has to keep line breaks.

**The fix.** A folder's line breaks are shown as `\n`.

**Other places checked.** Names of repositories and revisions cannot have any.

**The test.** `TestAUsersFolderForgesNoLineOfLs`.
