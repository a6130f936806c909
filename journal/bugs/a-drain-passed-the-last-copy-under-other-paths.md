# A drain passed the last copy of a release under other paths

Found by: a review of [an earlier fix](a-drain-missed-a-mirrored-release.md), and reproduced by an independent test.

2027-01-10

**How it showed.** Both keepers were lost. One machine had the same files from the hub, in a folder of a repository. `drain` exited 0 there.

**The cause.** A drain looked only for releases whose list the machine had. A tag has only a hash of its list, so nothing can recognise the files.

**The fix.** The drain asks the coordinator for the releases that have no keeper. It searches the fleet for each list, hands over whatever it has of those files, and waits if nobody has the list.
Trying every folder of every listing against the identifier would have cured this case, and not a renamed file. A warning would have let a script wipe the machine.

**What it costs.** While a release is lost, drains wait until it is published again or unpublished. A machine with an empty store does not wait, and nor does any for the releases of a site that is silent.

**The tests.** `TestADrainWaitsForAReleaseWithoutKeepersOfWhichItMayHaveTheLastCopy` and `TestADrainDoesNotWaitForTheReleasesOfASilentSite`.
