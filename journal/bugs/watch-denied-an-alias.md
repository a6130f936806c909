# `watch` denied an alias while a site was silent

Found by: an independent test of b7b3db12.

2027-01-10

A watcher of an alias that a cut-off site had just made exited 2, where a pull exits 5. It chose between tags and an alias by the first news, whatever doubt that had.

It now asks again each second while a site does not answer and the revision is no live tag, and exits 5 after `--timeout`. `TestWatchDeniesNoAliasWhileASiteIsSilent` shows it.
