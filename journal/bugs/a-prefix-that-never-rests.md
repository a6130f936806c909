# A prefix that never rests

Found by: a review of the journal against the promises.

**How it showed.** With two objects that changed between all five lists, a lookup gave a pair of versions that had never been there together. And a prefix of several pages that kept gaining keys was never pulled.

**Cause.** [The two exits](../two-lists-that-agree.md) from listing until lists agree were special cases, one too wide and one too narrow.

**Fix.** One rule covers both: a single answer is of one moment, and gives the whole folder if all else was the same before and after it. That answer may be one object's `HEAD`, or one page of a list.

**What is left cannot be observed.** If two pages, or two objects, change between all requests, the store's answers fit a history in which what was seen was never there together.
A pull that chooses those waits, and names them.

Nor can a moment be known to be a good one. After three of five objects are uploaded, a store answers every request as it would if the uploader had meant only those three. Waiting for quiet does not
help, since a large shard shows nothing for minutes. `ListMultipartUploads` needs another permission, misses small objects and the gaps between objects, and shows abandoned uploads for ever.
Only the writer knows when it has finished, which is what `kettle publish` is for.

**Cost.** A pull that chooses several logs that never rest now waits. It used to start over three times, and fail.

**Test.** `TestAPrefixThatIsAlwaysWrittenToGivesOnlyAFolderThatOnceWas` compares each lookup with the store's true states.
