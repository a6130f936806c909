# Names that lost a site whose seeds were off

Found by: an independent test of the core.

2027-01-09

A site's seeds had been stopped, and another site's coordinator restarted. From then on that site could pull no published release of the first, although downloads passed between them.

The new coordinator called only the seeds, since the other addresses had been in the old one's memory. It now also calls whichever node last polled it, as downloads did already. Every call
to another site about names or orders uses that one list. It costs nothing.

`TestASiteWhoseSeedsAreOffIsFoundByItsOwnPolls` shows it.
