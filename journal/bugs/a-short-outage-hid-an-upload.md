# A short outage hid an upload

Found by: an independent test of an earlier fix.

2027-01-09

**How it showed.** A store restarted while the second shard of a checkpoint was being uploaded. In 5 of 9 runs, the pull exited 0 with the first shard alone.

**Cause.** A question about uploads that was dropped on every try [counted as refused](a-prefix-waited-for-a-leftover-upload.md). The store was back for the list.

**Fix.** The question is asked again once the list has succeeded. If it is answered then, the prefix is listed again.

**Other places checked.** A 502 and an answer that was cut short hid uploads in the same way, and have the same fix.

**Cost.** A second list after such a failure, and a second question behind a gateway that always fails it. A store that fails both questions, but answers the list between them, still passed for such a gateway.

**Test.** `TestAStoreThatIsBackForTheListGivesNoHalfOfAnUpload`.

## So did throttling

Found by: an independent test of that fix.

**How it showed.** A store answered a tenth of all requests with 503 SlowDown. 4 of 30 pulls that were already waiting for a shard exited 0 without it. At three tenths, 25 of 30 did.

**Cause.** Two failures of any kind counted as a gateway's refusal, and a waiting pull asks every few seconds. Nor was a failure with a status tried again, as a list's is.

**Fix.** Every passing failure is tried again. Throttling is never a refusal. Nor is any passing failure for a bucket that has answered the question within the hour: it fails the lookup, which the pull repeats.
More tries alone would only make it rarer.

**A first try** failed the lookup before the list. That passed for an outage, and an independent test got an older listing from memory. Now the list decides whether there is one.
It also waited for ever for a list of uploads with a key that is no XML, which again counts as far as it can be read.

**Cost.** A few more tries behind a gateway that always fails the question. A node's first lookup still takes a store for one if every try of both questions fails, without throttling, while the list between them works.

**Test.** `TestAStoreThatFailsToTellOfUploadsIsNotTakenToHaveNone`.
