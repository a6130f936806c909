# Placed and forgotten

Found by: the independent review of 068da50.

**How it showed.** Two pulls of different commits into one folder both said "Verified", and the folder had shards of both. So did a pull
whose earlier file had been changed or deleted meanwhile, merged with another by a disk that ignores case, or removed as an old claim
because the release had been made from a folder in which a pull was killed.

**Cause.** A file counted as delivered from the moment it was placed, which may be minutes before the end.

**Fix.** A pull checks all its files after it has placed the last (`pull/confirm.go`), by their stamps or else by hashing. If a folder ends
up mixed, each pull has overwritten a file of the other, and both checks cannot have come first. The pull fails rather than starts
over, or two would go on undoing each other. A lock on the folder would not have covered other programs, or file servers without locks.
A release that has the claim of one of its own files is refused before anything is written.

**Cost.** Files under 1 MiB are hashed once more. So are large ones on a filesystem whose times miss writes, such as tmpfs, or whose
inode got another link meanwhile.

**Tests.** `TestAPullFailsIfAFileThatItPlacedHasChanged`, `TestNamesThatTheDiskMergesFailThePull`, `TestAReleaseWithTheClaimOfItsOwnFileIsRefused`.
