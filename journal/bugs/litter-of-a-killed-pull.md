# Litter of a killed pull

Found by: the independent review of 068da50.

**How it showed.** A pull that was killed between linking a copy and renaming it left a `.kettle-*` file of full size. It changed the
folder's identifier, and nothing ever removed it.

**Cause.** Only a rename replaces a file in one step, so the copy needs a name for a moment. That name was random, and known to nobody.

**Fix.** A pull locks its drafts, and at its end removes the drafts and claims that nobody has locked, in its own folders and in those
that earlier pulls recorded. A fixed name for each file would have missed files that the next revision lacks.

**Cost.** One listing of each folder. Where locks are not shared, as on NFS, litter is removed only once it is an hour old.

**Test.** `TestAPullRemovesWhatKilledPullsLeftAndNothingElse`.

**In the cache.** A tester then found that a killed pull could also leave the draft of a link or a ref in the repository's own folder. The next pull
removes those that are an hour old. `TestAPullRemovesOldDraftsOfLinksFromTheCache` shows it.
