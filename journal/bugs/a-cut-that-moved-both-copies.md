# A cut that moved both copies to the spare's site

Found by: an independent test of publishing.

2027-01-09

Releases were published in one site and pinned in another, as the guide advises. After a cut of 20 s, some had all their copies in the second site, and were lost with it.

The second site had made keepers of its own during the cut. The trim afterwards kept the best two by a hash, whatever their sites.

A publish now records its site. Copies there give way only to others there, and a release that has left it is copied back. Marking the stand-ins instead would not have lasted
through their own repairs. A release of 0.2.0 has no such record, so after a cut it keeps up to two copies in each site, until it is published again.

I first entered the record before the tag was bound. That made empty disks look as if they had a table, and four tests of founding failed. It is now entered after the voters' first answer.

`TestAReleaseStaysInItsSiteAfterAnotherHasKeptItThroughACut` and `TestAReleaseReturnsToItsSiteAfterBothKeepersThereWereLost` show it.
