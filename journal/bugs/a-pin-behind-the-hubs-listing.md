# A pin behind the hub's listing

Found by: a developer who attacked another's fix on real daemons.

**How it showed.** A tester added and pinned a folder that a hub repository also had, let the repository's small files be evicted, and took the hub down.
A pull of the identifier waited for the hub, even on the machine with the pin.

**Cause.** The first listing that proves an identifier is taken, and a node prefers one with an origin. The hub's knows small files by their names in git,
and only their twins under SHA-256 were left.

**Fix.** A node that has all of an addition pinned uses that listing without asking its site, and offers it to others first.

Another machine could still hear the hub's listing first. So a reply now says whether its sender lacks any of the files, and the search ends early
only at one that does not. Each node offers first a listing whose files it has, pinned or not, and a pinned addition does not wait for its other saves.

**Cost.** If no node has all the files, the search waits for silent members, for up to two seconds. `Memory` has a new field.

**Tests.** `TestAPinnedAdditionNeedsNoHub`, `TestAnotherMachinesPinnedAdditionNeedsNoHub` and `TestAnAdditionNeedsNoHubWithoutAPin`.
