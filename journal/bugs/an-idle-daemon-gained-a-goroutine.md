# An idle daemon gained a goroutine

Found by: CI.

2027-01-10

`TestAFewTrialsKeepEveryPromise` failed every time with 46 goroutines against a limit of 45. The guard of held files was new, and a lone daemon had been at the limit already.

The tidying of the catalog now starts only after an eviction. The guard keeps its goroutine, since a bad file must be withdrawn at once even while the collector is busy. The limit is unchanged, and a lone daemon is still at it.

The same run failed two more tests every time. `TestASquashedReleaseCanBeResolvedAgain` had found a real fault in the fix for the identifier of a part. The server of `TestAVolumeOfASignedURLWithoutAnETagIsNotDownloadedAgainToBeMounted` sent plain text as `model.safetensors`, which is now refused as a proxy's notice. It sends an empty safetensors file instead, and the test's assertions are unchanged.
