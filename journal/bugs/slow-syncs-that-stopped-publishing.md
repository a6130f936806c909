# Slow syncs that stopped publishing

Found by: an independent test of publishing.

2027-01-09

While most voters took over 4 s for a sync, `publish` and `unpublish` took effect and never ended.

A request to the voters was given up after 4 s. The next was a new entry, which needed a sync of its own. A request now waits for as long as the voters have a
leader, and says that their disks may be slow or full. Changes of orders use the same call. It costs nothing.

`TestSlowVotersOnlyDelayAChange` shows it.
