# Three more resumes joined two versions

Found by: the project's own list of known issues.

2027-01-09

| How it showed | The cause | The fix |
|---|---|---|
| The power failed within a second of a download's start. | Its record was not synced. | It is synced before the response begins. |
| A private file was resumed under another token, to which the API gave 429. | Its records had names that only the token or the API could give. | A third name needs no secret. Only the endpoint reads or replaces it, after its check of access. |
| `aria2c -c` got no digest from a node with no room. | Only a stored copy gave the SHA-256. | The holder sends it with its piece hashes. If none does, the request gets 507. |

The third name counts only if the caller's own have no record. Letting the latest decide would have let one token's start free another's old part.

**Other places checked.** Two tokens on a mirror with no `_id` had no name in common either. A job gave no digest with a range. A save that failed twice lost the changes that it had set aside, and a torn line took the next with it. All are fixed.

**The cost.** Two syncs for the first download of each version by a branch. A response still waits only a second for a disk that hangs. Holders of 0.2.0 send no digest.

**The tests.** `TestAPowerCutLosesNothingThatWasSent`, `TestAPrivateResumeUnderAnotherTokenIsRefusedWhileTheAPIsQuotaIsSpent`, `TestAStrangerNeitherLearnsNorChangesWhatPrivateFileWasSent` and `TestAClientThatWantsADigestGetsOneThoughThereIsNoRoom`.
