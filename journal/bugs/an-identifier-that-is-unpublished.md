# An identifier that is unpublished

Found by: a tester of the core, on real daemons.

2027-01-06

**How it showed.** A release was unpublished during a pull by its identifier. The keepers removed it, and the pull waited for ever.

**The cause.** Only a pull by name looked whether its release was still published.

**The fix.** A pull by an identifier that was published when it began does so too, once it has waited for twice `--restart-grace`. The first
version did not wait, and so failed while another holder restarted. It also missed the folder identifier of a single file. It exits 5 and not 3: the identifier is not ended with its
tag, and a machine that does not answer may have pulled or added the same files.

**The cost.** None.

**Tests.** `TestAPullByIdentifierThatAnUnpublishLeavesWithoutASourceFails` and `TestAPullByIdentifierOutlivesAnUnpublishAndARestartOfAnotherHolder`.
