# Samples after a repository opens

Found by: the random trials.

2027-01-06

**How it showed.** In trials 920095 and 940007, a repository turned public, and the hub then sent samples of files that the site had. In the first it did so twice,
with a change of coordinator between, and a file of 14 bytes cost 1.43 copies.

**The cause.** The lab's hub gave no `_id`. A public repository may then be a stranger's that has taken [the name](a-name-that-changes-hands.md), so it must
show a sample of each file that is known as private. Only the coordinator remembers that it has.

**What was done.** The samples stay: without them a stranger gets private files. A quarter of the trials now have a hub with identifiers, where no sample is excused,
and 920095 passes on such a hub. On the others a sample after an opening is no fault of a late joiner, but counts toward the bound.

**What is open.** The second sample. Saving each proof would spare it after a restart, but a name that has been private in between may have changed hands again. That
was not built, and it is a known issue.

**Test.** `TestATinyFileKeepsTheBoundThoughItsRepositoryIsOpenedTwice`, which is expected to fail.
