# A repository that turned private during a pull cost a second copy

Found by: an independent check of a record of requests against the promises.

2027-01-09

**How it showed.** A machine was paused during a public pull. The repository turned private, and a reader on another machine pulled it. When the first went on, it read the file again by its old signed link, until its next check of access: 1.42 to 1.60 copies.

**Cause.** It took the pieces from its peer, with their private mark. With no `_id`, its public listing was another source, which has to prove that it serves the bytes.

**Fix.** Before a public listing spends that copy, the origin is asked for access again, unless it has said yes within a second. A refusal ends the pull. The same script then gave 1.16, as its control does.

**Other places checked.** Registries take the same path. With an `_id`, both listings are one source.

**Cost.** Up to a lookup each second while a public pull has to prove files that are private elsewhere.

**Still open.** An independent test found 1.6 to 1.8 copies, as before, if the first machine's token stays valid. No cure was built. To spare that copy would deliver private bytes under a public listing, where other users can read them.
The pull would have to begin again under the private one.

**Tests.** `TestARepositoryThatTurnsPrivateDuringAPullCostsOneCopy`. `TestARepositoryThatTurnsPrivateCostsAReaderInMidPullNoCopy` is an expected failure.
