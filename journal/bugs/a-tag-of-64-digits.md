# A tag of 64 digits gave an empty snapshot

Found by: an independent test of clients.

2027-01-09

**How it showed.** `publish` took a SHA-256 as a tag. `snapshot_download` of that tag then returned an empty folder, with no error.

**The cause.** huggingface_hub 2.10 takes 64 hexadecimal digits for a commit, as it does 40, and looks in a folder of that name. Only 40 were refused.

**The fix.** `publish` refuses both, with exit 2. Such a tag from 0.2.0 can still be pulled, watched and unpublished. For hub clients, publish its files under another tag.

**The test.** `TestATagOf64DigitsIsReadButNotBound`.
