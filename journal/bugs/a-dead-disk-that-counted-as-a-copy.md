# A dead disk that counted as a copy

Found by: an independent test of publishing.

2027-01-09

A keeper's disk died while its daemon ran on. Nothing warned, no copy was made, and the loss of the other keeper ended the release.

The keeper's look every 5 s only called `stat`, which ext4 answers from memory. It now also reads one of its promises past the page cache. While that fails, or has taken 30 s, none
of its copies counts, it takes on no more, and its `status` says so. After a failure every copy is hashed again.

Reacting to other errors of the disk would not have been enough: an idle keeper makes none, and a disk that hangs gives none. It costs a keeper one small read every 5 s, however much it keeps.

`TestACopyOnADiskThatFailsOrHangsIsReplaced` shows it.
