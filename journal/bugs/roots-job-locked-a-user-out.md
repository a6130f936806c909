# Root's job locked a user out of her cache

Found by: an independent test of the fix.

**How it showed.** After `sudo -E kettle run`, the user's own downloads failed on a `.locks` folder that root owned.

**Cause.** [Sharing the user's locks](jobs-corrupted-the-users-cache.md) makes their folders, and root left them as its own.

**Fix.** Each gets the owner, group and mode of the cache or repository that it is for. If that cannot be done, and its users would be shut out, it is removed again.

**Other places checked.** A pull's own folders are root's when root pulls, as they always were.

**Test.** `TestRootsJobLeavesAUsersLocksToThatUser`.
