# A finished prefix waited for a leftover upload

Found by: an independent test of an earlier fix.

2027-01-09

**How it showed.** A pull waited for an hour behind an upload of the same second as its finished object, or one under `.cache/huggingface/`. Behind a gateway that drops the question about uploads, no prefix came.

**Cause.** [The wait for uploads](uploads-that-a-store-does-show.md) demanded a later date of the object, lacked the list's filter, and needed an answer.

**Fix.** The same second will do, the filter is shared, and a question that is dropped at once on every try counts as refused.

**Cost.** A replacement that begins in the second of its predecessor is not waited for. A store that is slow to answer is still waited for, since it may know of an upload.

**Tests.** `TestAnUploadOfTheSameSecondAsItsObjectIsALeftover`, `TestAGatewayThatDropsTheQuestionAboutUploadsGivesItsPrefix`, `TestAPrefixIsAwaitedWhileAnUploadInPartsIsUnderWay`.
