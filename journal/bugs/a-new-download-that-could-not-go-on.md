# A new download that could not go on

Found by: a tester of [an earlier fix](a-resume-behind-a-redirect.md), on real daemons.

**How it showed.** After a push, a new download by `axel`, or by `wget` with a query or `--content-disposition`, got 409 once its connection broke. `axel` retried for ever. With
four connections it needed no break, since one that has finished takes over half of another's range.

**The cause.** A range was sent only if it began just where those before it under its pass had ended.

**The fix.** A client that has asked for every byte under one pass has no older part, so it may ask for any of them again. Only ranges that name their end count, since the others are sent to see the
headers. `wget` never does that with a GET, so its GET counts too. Such a pass is kept in `served/fresh`, so that it outlasts a restart.

**The cost.** One synced write for each such download, and up to 4,096 small files.

**The test.** `TestANewDownloadInPartsOutlastsABreak`. The real clients were also run through a proxy that cut them off.

**What is left, and why.** `aria2c` begins a resume and a new download with the same GET, and after a break it asks the branch again, with no pass. A cookie could tie the two together, but would not say whether
the first answer was read or thrown away. It fails loudly (`TestANewDownloadByAriaOutlastsABreak`).

A job's endpoint answers a GET by the branch in place, so there is no pass, and `wget` and `axel` fare as before (`TestANewDownloadInAJobOutlastsABreak`). To redirect there too has not been tried.

A true resume by `axel` has to be refused, and nothing makes `axel` 2.17 give up a range. It was tried with 200, 204, 302, 400, 401, 403, 404, 409, 410, 412, 416, 429, 500 and 503, a closed connection
and a garbled answer. It gives up only if its first request fails, and that is the same in a new download. To refuse it there would refuse all of its downloads for a week after each push
(`TestAxelIsToldInTimeThatItMayNotResume`).
