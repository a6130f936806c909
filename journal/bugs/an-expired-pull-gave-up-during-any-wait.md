# An expired pull gave up during any wait

Found by: CI, as a rare failure of `TestAPullOutlastsItsSignature` on a busy machine.

2027-01-10

**How it showed.** A pull whose presigned URL had expired exited 4, although another caller's download of that file was only slow.

**Cause.** Any wait of five seconds counted as the lack of a source.

**Fix.** Only the coordinator's word that nobody has an origin starts that clock. A longer clock would have hidden the bug, and slowed the honest refusal.

**Test.** `TestAnExpiredPullWaitsOutAStallOfAnotherCallersDownload`.

`TestANewSignatureGoesOnFromAnExpiredOne` had failed once in 62 runs, for another reason. A starved store was silent for 1.5 s, so the fetcher hung up and resumed, as the slack allows, and the test charged that to the expiry.
Its store now answers the lookup slowly, which makes the fetcher more patient. Its limit is unchanged.
