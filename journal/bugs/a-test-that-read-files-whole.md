# A test that read files whole missed its deadline

Found by: CI under load.

2027-01-10

`TestAPauseOfOneReleaseHoldsUpNoOtherThatHasItsFiles` failed on overloaded cores. Its helper read each file into memory while the pull waited, which is slow under the race detector.
The helper now streams the file into the hash. The deadline is unchanged.
