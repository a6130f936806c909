# A log that failed open

Found by: the independent review of 068da50.

2027-01-05

**How it showed.** With one bit of the log of access flipped, or the log emptied, put back to an earlier state, deleted or never
written because the disk was full, a repository that only listed a private file's digest was given the file. A damaged line of
refusal let a revoked token back in during an outage.

**The cause.** The log said what was private and who was refused, so whatever it did not say was open. `add --private`, and the
download of a presigned URL with no ETag, also stored a file before they marked it.

**The fix.** A second record says what is open. Each stored file has an empty file in `marks/`, made before its first byte, whose
name says *public* or gives its owners. Turning private is a rename, or failing that a removal, and so works on a full disk. A file is
public only if its mark says so and the log names no owner; with no mark it is private to an unknown owner. The log's lines have
checksums, and each new refusal advances a serial in both places. A log that is damaged or behind loses its permissions, and the node
then offers a private listing only after a new yes of the hub's. Imports mark their keys before anything is stored under them.

A flag in each file's own ledger was considered. It is one record and not two, so an older copy of it would still open the file.

**The cost.** An inode for each stored file, and a sync for each new refusal. A data folder from before has neither marks nor checksums. Its
files count as public only if its catalog has delivered them under a public listing, and its log names no owner. At first all of them counted as
private, and every late joiner then cost the origin a sample of each. A file that has lost its mark is no base for deltas, and a repository that has
not delivered it anywhere serves a sample.

**The tests.** `TestNoLostOrOldRecordOpensAnything`, `TestNoDamageToTheLogOpensAnything`, `TestWhatTheLogCouldNotTakeStaysClosed`,
`TestAPrivateAdditionOutlastsTheLog`, `TestAFolderWithoutMarksCostsTheOriginNothing` and `TestAnOldLogDoesNotUndoARefusal`.

**Still open,** as the recorded check found. A public file that an earlier build had not yet delivered has no mark, so it counts as private and is sampled. To trust the public listing
alone was rejected: anyone can list a digest, and that build's log may have lost the line which said that the file is private. `TestAnEarlierBuildsUndeliveredFilesStayPublic` shows it.
