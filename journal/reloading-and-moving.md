# Reloading settings, and following an address

**The problem.** `--listen` took one literal address, so each of 900 machines needed its own settings file. Seed names were
resolved once. Changing the key took three restarts of the fleet, and a restart of a file's only holder sends the site back
to the origin.

## A new address makes a new node

A node's address is its name in the roster, in the line of succession and in every lease. There were two ways to change it.

1. Give nodes an identity apart from their address, and announce a move. That changes the roster's format and the quorum
   rules, and earlier releases could not take part.
2. Stop the node and open another on the same data folder, inside the same process. Pulls already survive a restart.

I took the second, and did not build the first. In the test, three of four nodes change address one after another in the middle
of a pull; all finish, within the bound on origin bytes. The price is that the old address stays a silent voter until
`--dead-after`, so half a site cannot move at once.

The first version never got a quorum in a site of one: its saved roster listed only its old address, and it waited for
itself. It now renames itself in that one case. Doing so in a larger roster is tempting, but DHCP may give the old address to
another member, and then two disjoint majorities could exist.

A node keeps its address while that still fits, even if a better one appears. Otherwise a VPN's route, or a name server that
varies its order, would restart nodes for nothing. A bare port uses the route to the seeds and not the default route, since
many GPU machines have a management network as well.

## A reload does not restart

The same in-process restart would have reloaded every setting in five lines. It would also hand back leases, change the
coordinator and cut the endpoint's responses, which is what a reload is meant to avoid. So a short list of settings changes in
place, and the log names the others.

Replacing the TLS settings alone would not withdraw a key, because sessions last for weeks. The transport now remembers what each
peer proved, and closes the links that the new settings would refuse. The test leaves one node with the old key, and sees it
lose its site. Honest links from before the change are closed too, once, and come back as after any broken connection.

## Seeds

New seeds replace only the list that a node searches and probes. The roster is untouched, so a name server cannot take a voter
away. A failed lookup repeats its last answer. Another site whose names did not resolve at start-up used to be dropped for good;
it now stays listed, with a warning.
