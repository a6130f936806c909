# A Ctrl-C that let a tag be bound twice

Found by: an independent test of the core.

2027-01-09

Two healthy sites were 300 ms apart. While a user kept interrupting `kettle tags`, a race between two publishes bound one tag in both sites, and spoilt it for good.

A request that stopped waiting for a poll marked the other site as silent, also when it had merely been cancelled. The second site then passed over the first, and decided by itself. Now only a
poll's own outcome says whether a site answers. A request that has waited the full 4 s only shortens the waits of others.

The parts' meeting place and the placing of copies read the same mark. After a real cut, a publish may now try the silent site once more, for 4 s.

`TestALookupThatIsCancelledDoesNotChangeWhichSiteBindsTags` shows it.
