# A list that could not be read

Found by: somebody who worked on the fixes; who it was is not recorded.

2027-01-05

If a keeper could not read its list of a kept release's files as it started, it took the list for damaged, and looked for it only on other
machines. If that happened on both keepers, the release could not be pulled until one restarted. A failed look at the mark of a drained
machine likewise counted as "not drained". This was found by reading the code.

A keeper now tries its own disk again every five seconds, and a daemon that cannot tell whether it is drained does not start. It costs
nothing. `TestAListThatNoKeeperCouldReadAtItsStartIsReadAgain` shows it.
