# A growing file passed for a new version

Found by: an independent test.

2027-01-10

**How it showed.** A writer added to a file every 0.4 s. A pull by `s3://`, of its prefix, or of its presigned URL exited 0 with the start of the file. So did a plain URL whose file was dated ahead of the server's clock.
A pull of one object by its name also ignored an upload in parts that was replacing it.

**Cause.** S3, prefixes, ranged URLs and whole downloads each had their own test of "has it settled?". Three took a moved ETag as proof of a replacement in one step, but a gateway makes its ETag from whatever bytes are there.
None compared sizes first, a date in the future counted as old, and a whole download of a presigned URL, or one with a checksum, had no second look.

**Fix.** [One rule](../one-rule-for-a-settled-file.md), in `httpclient/settle.go`. An object that changes its size between two lists is unsettled whatever its date. One object's lookup asks for uploads as a prefix's does.

**Cost.** One second, once for each version, if a file's date is missing, in the future or under five minutes old. Objects at Amazon lose the second that they used to cost. Elsewhere, an object that changes more often than once a second is now waited for.
A lookup of one object makes one more request.

**Tests.** `TestAFileThatGrowsIsNeverDelivered` has four ways, five clocks and five kinds of ETag. Also `TestAFileThatStandsStillComesWhateverItsDate`, `TestAnObjectThatGrowsBetweenListsIsAwaitedWhateverItsDate`,
`TestAVersionThatHasSettledIsNotWaitedForAgain` and `TestAnUploadInPartsHoldsUpEveryNameOfItsObject`.
The store in `TestLogsThatKeepChangingHoldUpOnlyThoseWhoChooseThem` now gives its steady object an old date, and its logs the present. With no date, and a new ETag in every answer, that object looked like a log too.
