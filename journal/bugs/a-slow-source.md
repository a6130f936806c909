# A slow source

Found by: the independent review of 068da50.

**How it showed.** While one machine read a URL at 1 MiB/s, a pull from a hub that could give 32 MiB/s hardly moved.

**Cause.** The release with the least left gets nine tenths of the origin link's bytes, and all of its slots. That assumes
that the link is the limit. Here the source was, so the link idled while the slots were full.

**Fix.** The coordinator measures each release's leases. Those that the link limits share it about equally, so a release
whose leases are four times as slow as another's is limited by its source. It gets a route of its own, with its own slots and
deadlines, and takes no turn from the others. It rejoins them if the difference falls under two times.

The link's own estimate is then dropped, since it was the slow source's, and files smaller than a piece would never correct it.

Giving each server its own slots would have been simpler, but would end the priority of the nearly finished release wherever
two fast servers share the link.

**Cost.** The fast release must finish two leases before the slow one is set apart.

**Tests.** `TestASlowSourceDoesNotHoldUpAFastOne`, `TestASlowSourceDoesNotHoldUpSmallFiles`.
