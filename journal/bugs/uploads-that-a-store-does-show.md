# Uploads that a store does show

Found by: a review of the limits against the promises.

2027-01-09

**How it showed.** A prefix that was pulled while its shards were being replaced gave some of each version, with exit 0.

**Cause.** Only finished objects were listed. But shards are large, so tools upload them in parts, and a store lists such uploads too.

**Fix.** A lookup first asks for those. A pull that chooses such a path waits. An abandoned upload stays listed for good, so one counts only for an hour, and not if the object has been written since.

**What is left.** Between one object's end and the next one's start, or during an upload in one request, the store's every answer is that for a prefix whose owner has replaced only some files, and is done.
MinIO lists uploads only by their whole key, and a caller may lack the right to ask.

A prefix that keeps changing on two pages of its list is still waited for. No request gives two pages of one moment, so the alternative is a folder that never was.

**Cost.** One more request for each lookup of a prefix. An uploader that is killed, and not run again, holds up pulls of that path for an hour, or until its upload is aborted.

**Tests.** `TestAPrefixIsAwaitedWhileAnUploadInPartsIsUnderWay`. `TestAPrefixThatIsHalfReplacedGivesNoMix` is an expected failure.
