# When to believe that a peer is bad

4 January 2027

A member that tells the coordinator it holds a file stops the site from fetching it. If it then sends
wrong pieces, or none, somebody has to overrule it. The first design had members list the peers that they
shun, and the coordinator count a listed member for nothing, for every file, for as long as anybody
listed it.

Tests with a hand-written hostile peer against real nodes showed that this was both too slow and too
quick to believe.

**Too slow.** Of nine ways to lie about a 4 MiB file, six left two honest nodes waiting until the test gave
up after 60 s. Strikes counted only wrong bytes, so a holder that never offered, never served, refused
everything, withheld its piece hashes or sent one piece again and again was never shunned. A holder whose
every piece was wrong earned one strike, after which nothing was left to ask it for; but it still counted as
sealed, so the node never called for help. I had expected that case to pass.

The obvious cure is a strike for each request that times out. I did not build it: a paused holder is alive,
and three strikes take four seconds. Instead a file keeps count of how long it has stood still while the
coordinator went on naming a peer as its rescue, and shuns that peer after `--dead-after`. A paused holder
falls silent and is no longer named, so its count stops. With `--dead-after 3s`, each of the nine lies now
ends in a right file within 5.5 s.

**Too quick.** One idle member that listed the other three stopped their pulls for the whole 60 s, since a
member that counts for nothing gets no leases. That takes no malice: a node with bad memory finds every
piece wrong. I thought about two thresholds, and built neither. Asking for several accusers fails when only
one node wants the file. Disbelieving a member that accuses many fails when there are many liars.

An accusation now counts only for the files that the accuser is waiting for, which is the only time that it
must. When members accuse each other, the less accused is believed, so one is always left to fetch. The
price is that each release has to catch a liar anew, unless the node that caught it last wants that release
too, and that a false accuser can still make the site fetch a second copy of a file that it wants itself.
