# Never losing a release

Testing from outside lost published releases in three ways: root saved over what it had pulled on both keepers; a publisher
overwrote a read-only folder whose inodes the store had taken; and an operator followed the guide, stopping one keeper and
then, since `status` said nothing for ten seconds, the other. Two keepers with one bad bit each and full disks served nothing.
The common cause is that a kept copy was a cache entry with a pin on it, and a cache may always fetch again.

The options below were weighed on paper, and only the chosen ones were built. None was timed.

## An inode of its own

A second folder for kept files would separate them by construction, but would double every keeper's bytes even when nobody pulls
there, and the swarm would need a second place to serve from. The immutable flag needs a capability that the daemon may lack.
So the store asks whether a file is kept before it makes a link, and a new keeper replaces each inode that has outside links.
The price is a copy for each pull on a keeper without reflinks.

## Repair without room

A damaged file was repaired by copying its good pieces, because its inode might be a user's. Serving from the damaged inode
until there is room would have let a third machine assemble the release, but two full keepers would never heal. A kept inode is
nobody else's, so it is now renamed back and repaired in place.

## Drain

The first idea was that a draining node reports its copies as stalled, and the registrar replaces them. But when both keepers
drain, the registrar sees no source, and warns of a loss that has not happened. So `drain` does what `publish` does: it asks
other nodes until two say that their copies are whole. No message was added. Two nodes cannot count on each other, since each
refuses such questions before it asks its own.

That refusal is saved in a file. Without it, two drained machines that restart before they are wiped could become the two
keepers of a new release. One other copy would be enough to lose nothing, but `drain` waits for two, as `publish` does.

## Lists of files

A keeper that gave up its copy forgot the list of files, which was in its promise. The catalog has that list too, from every pull
and every addition, so the separate folder of lists was removed instead of being written in one more place.

## What is published

Comparing change times alone would refuse a folder that was pulled, since the store itself may link those inodes. So the node
compares bytes where a time has moved or is recent, and the command lists the folder again before the tag is bound.

Refusing every link that leaves the folder would refuse the hub's cache, and would miss a folder that is itself a user's link.
Another user's link is now followed only to that user's own file, as web servers do.
