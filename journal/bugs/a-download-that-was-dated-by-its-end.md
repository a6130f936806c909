# A download that was dated by its end

Found by: a tester, on real daemons.

**How it showed.** One machine was downloading `latest/model.bin` from a server with no ETag. The URL was pointed at a new file. A pull that began 22 s later got the old one, and exited 0.

**The cause.** Such a lookup was dated by the end of its download, so that all who had asked meanwhile would share it. The check for a change asked only the place that the body had come from.

**The fix.** After a download of over a second, the URL itself is asked. If it leads to the same place, with the same size and the same time or weak ETag, the answer is dated then. Otherwise it
is dated by its start, and those who came over five seconds later ask again. The first pull keeps its file.

**The cost.** One more request. Late pulls cost a second download, which they share, if the server has no date or ETag, makes them up, or redirects to another mirror each time. Only reading the file
again can tell such a server's unchanged file from a changed one (`TestALatePullOfAFileWithNoDateCostsNoCopy`).

**The tests.** `TestALatePullGetsNoFileThatItsURLHasLeft`, `TestALatePullGetsNoFileThatWasReplacedWithoutASign` and `TestALatePullSharesAFileThatIsShownToBeUnchanged`.
