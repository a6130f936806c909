# A costly header

Found by: the independent review of 068da50.

2027-01-05

**How it showed.** A model file whose header had 1.75 million empty entries took the node that held it to 27 GB, and stopped its uploads.

**The cause.** The header was decoded into a map of all its entries, and every link did that for itself, all at once.

**The fix.** The header is read an entry at a time, and one of over 131,072 entries counts as another format. A node reads each header once
for all its links, and two at a time at most. A link that finds a header incomplete waits before it looks again.

**The cost.** A file with more entries than that is sent with no regard to its tensors.

**The tests.** `TestManyLinksReadAHeaderOnce` and `TestAHeaderOfEndlessEntriesIsRefused`.
