# Full voters that had restarted took no unpublish

Found by: the project's own tests, as a known issue.

2027-01-09

**How it showed.** A site's disks were full while another site made some hundred changes. After a restart of its voters, `unpublish` waited until somebody freed room by other means.

**The cause.** A full disk [saves only the records of its own log](other-sites-that-spent-the-reserve.md). But a voter that restarts leaps to a later position, without the entries in between.
It could not tell which records those had brought, so it had to save them all.

**The fix.** Usually they have brought none: a new epoch and a change of voters are empty. Each position now names the last entry that had records, and a leap between two that name the same one owes nothing.
Most voters have every durable entry, so most leap for free. A new epoch counts as bringing records if it joins a table of any other log. So does a position that has passed through 0.2.0.

**Rejected.** Marking each record as foreign fails because tables with equal digests exchange nothing, so a mark that is outdated would stay. Letting a disk claim a position with gaps would leave
a tag on fewer disks with each change of voters.

**The limit.** The reserve is finite, and a voter that has missed a change still needs room for the rest. If that is most of them, as after a power cut in the middle of a write, `status` names the disks.

**The test.** `TestASiteThatRestartsOnFullDisksCanUnpublishWhateverAnotherHasPublished`, `TestAFullDiskThatHasMissedAChangeDoesNotClaimIt`.
