# One failed open

Found by: the independent review of 068da50.

**How it showed.** A node was short of descriptors for a moment. From then on the site was told that nobody had the file, while the
node, as a keeper, still said that its copy was whole.

**Cause.** Any failure to open was reported as `Gone`, and nothing ever looked again. The catalog likewise remembered a record that
it had failed to read as missing, and wrote over it at the next save.

**Fix.** The node tries the file again with a growing pause (`node/disktrouble.go`), and tells the site once it can be read. To
report it as `Unproven` on a timer would have made the site wait, again and again, for a disk that is still failing. Meanwhile
the file counts as no copy, and `status` warns. The catalog reads such a record again at the next question, and refuses to save over it.

A file whose sync had failed in the background stayed open with that error, which kept it from being read again and failed the next
pull. It is now closed as soon as the error arises.

**Cost.** A file that stays damaged is hashed again now and then, for a tenth of the time at most.

**Tests.** `TestASyncThatFailedWithNobodyWaitingFailsNoLaterPull`,
`TestAFileIsServedAgainAfterItsDiskHasFailed`, `TestARecordThatCouldNotBeReadIsNeitherForgottenNorOverwritten`.
