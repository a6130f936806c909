# A tag of 64 digits gave an empty snapshot

Found by: an independent test of clients.

2027-01-09

**How it showed.** `publish` took a SHA-256 as a tag. `snapshot_download` of that tag then returned an empty folder, with no error.

**The cause.** huggingface_hub 2.10 takes 64 hexadecimal digits for a commit, as it does 40, and looks in a folder of that name. Only 40 were refused.

**The fix.** `publish` refuses both, with exit 2. Such a tag from 0.2.0 can still be pulled, watched and unpublished. For hub clients, publish its files under another tag.

**Two attempts for the tags that exist** were tried on a site upgraded from 0.2.0, and dropped, since each breaks a program that works.

| The endpoint gives the tag as the commit | huggingface_hub 2.10 | 1.32 |
|---|---|---|
| Nowhere | A folder that does not exist | Right |
| For files | Right | A folder that does not exist |
| For files, and in the repository's description | Not run | Right, but fails offline, since it saves no reference |

Only telling the clients apart could serve both. No release has bound a tag of 40 digits.

**The tests.** `TestATagOf64DigitsIsReadButNotBound`. `TestATagOf64DigitsLeadsNoClientToAnEmptyFolder` is expected to fail.
