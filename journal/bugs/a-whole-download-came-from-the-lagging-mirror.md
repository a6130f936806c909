# A whole download came from the lagging mirror

Found by: a review of the journal, and then an independent test.

2027-01-10

**How it showed.** Two mirrors answered in turn, and one had missed a rewrite. Half the pulls exited 0 with the old bytes, although their own lookups had seen the newer date.

**Cause.** Only ranges were held to the newest date. A lookup that settled for a whole download forgot that date, and the check afterwards accepted any date that some server gave.
Ranges had a gap too: a confirmation that met the newer file asked again, and the lagging mirror then confirmed.

**Fix.** A lookup notes the date of every answer, whatever its ETag, and samples the servers once two dates differ. The download repeats its request until a server has the newest. A newer date after a read or a download is final.

**Cost.** Sixteen requests, for a URL whose servers disagree. If the newer date shows only after the download, one more copy. A machine that only ever meets the lagging mirror gets what any client would.

**Tests.** `TestAMirrorThatLagsGivesNoFileOnceTheOtherHasAnswered`. `TestServersWithADateEachGiveTheirFileWhole` demanded a failure before the file came, and now demands the file at the first try.

## Two bugs that the fix caused

Found by: an independent test of the fix.

- A server that dates every answer by a clock a few seconds off its own was taken for ever newer mirrors, and its file never came. A date that keeps pace with the server's time now leads to a second read, as the present time does.
  (`TestAFileThatIsDatedNowByAnotherClockComesIfItsBytesStandStill`)
- After a download from the newest of many mirrors, the check went to an older one, and threw the file away. An older date is now no change if the lookup has met several. (`TestTheNewestOfManyMirrorsGivesItsFileOnce`)

**A fault of a later fix.** To spare mirrors with many dates their extra copies, a download passed on one answer of an older mirror. An independent test then got a mirror that was being filled delivered cut in 18 of 36 pulls. That shortcut now needs a date that is over five minutes old. `TestAMirrorThatIsBeingFilledIsNotPassedOnAnOlderOnesWord` shows it.
