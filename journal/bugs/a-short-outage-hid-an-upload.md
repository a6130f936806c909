# A short outage hid an upload

Found by: an independent test of an earlier fix.

2027-01-09

**How it showed.** A store restarted while the second shard of a checkpoint was being uploaded. In 5 of 9 runs, the pull exited 0 with the first shard alone.

**Cause.** A question about uploads that was dropped on every try [counted as refused](a-prefix-waited-for-a-leftover-upload.md). The store was back for the list.

**Fix.** The question is asked again once the list has succeeded. If it is answered then, the prefix is listed again.

**Other places checked.** A 502 and an answer that was cut short hid uploads in the same way, and have the same fix.

**Cost.** A second list after such a failure, and a second question behind a gateway that always fails it. A store that fails both questions, but answers the list between them, still passes for such a gateway.

**Test.** `TestAStoreThatIsBackForTheListGivesNoHalfOfAnUpload`.
