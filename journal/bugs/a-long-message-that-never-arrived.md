# A long list or table that never reached another site

Found by: an independent reading of the code.

2027-01-09

A call about names waits 2 to 6 s, and then closed its link. A list of 100,000 files, or a site's backlog of records, can take longer over a slow link. Every attempt then started over, so the
pull waited for ever, or the other site never heard of any tag.

A link on which bytes are still arriving is now set aside instead, one for each peer, and kept for as long as they do. Its late reply is taken in: records are merged, and a list is checked and kept
for the next search. Making the calls themselves wait would have changed four nested timeouts, on which lookups rely to end promptly.

Meanwhile further attempts still use the link, and the site is named as not answering.

`TestATableAndAListThatTakeLongerThanACallStillReachAnotherSite` shows it.
