# A tag of 64 digits gave an empty snapshot

Found by: an independent test of clients.

2027-01-09

**How it showed.** `publish` took a SHA-256 as a tag. `snapshot_download` of that tag then returned an empty folder, with no error.

**The cause.** huggingface_hub 2.10 takes 64 hexadecimal digits for a commit, as it does 40, and looks in a folder of that name. Only 40 were refused.

**The fix.** `publish` refuses both, with exit 2. Such a tag from 0.2.0 can still be pulled, watched and unpublished.

**Two attempts for the tags that exist** were tried on a site upgraded from 0.2.0, and dropped, since each breaks a program that works.

| The endpoint gives the tag as the commit | huggingface_hub 2.10 | 1.32 |
|---|---|---|
| Nowhere | A folder that does not exist | Right |
| For files | Right | A folder that does not exist |
| For files, and in the repository's description | Not run | Right, but fails offline, since it saves no reference |

**The fix for those** tells the clients apart, by the version in `User-Agent`. The library's source shows that 2.8 was the first to take 64 digits. From that on, a `HEAD` gives the tag as the commit, with no redirect.
On a site upgraded from 0.2.0, versions 1.33, 2.7, 2.8 and 2.10 then got the right files: into the cache, from it offline, into `local_dir`, and one by one. A refusal was rejected, since the last two are not affected by the bug.

No release has bound a tag of 40 digits.

**The cost.** None is known.

**The tests.** `TestATagOf64DigitsIsReadButNotBound`, and `TestATagOf64DigitsLeadsNoClientToAnEmptyFolder`, whose request now names each client.
