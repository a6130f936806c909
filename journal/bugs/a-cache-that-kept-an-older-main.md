# A cache that kept an older main

Found by: trials on fresh seeds, 2 of 116, and then an independent test of the clients.

**How it showed.** A pull into the hub's cache exited 0, `refs/main` still named the commit before, and `from_pretrained` loaded old weights. It took
only a name that moved again during a pull that closely followed another. A remembered commit never replaced a ref either, and nor did any
published name while another site was down. `pull NAME@latest` wrote only `refs/latest`.

**Cause.** [The cure for a cache that went back](a-cache-that-went-back.md) replaced a ref only with a commit that was known to be the newest of all.
Otherwise it printed a note and succeeded. The question is only which of two commits is the later.

**Fix.** `cache_order.go` answers that.

- Published tags have an order, and the pull asks for it. A commit that has no live tag was unpublished, unless some site is silent. Then the node must say that it knows so.
- A ref is now dated by the answer that it came from, as the hub's client's is. A remembered listing has its date too. If the dates do not
  settle it, as after `cp -r` of a cache, the pull compares when the fleet had each of the two commits from the hub, and [fails if that is no help](a-copied-cache-kept-an-older-main.md).
- If the hub now names a third commit, and the dates say nothing, the pull starts over with that.
- If nobody answers, it exits 5 with the files in place.

One case rests on the ref's date alone: in an outage, a ref that is dated after the remembered listing, to a commit of which the fleet knows nothing, counts as the later.
That is what a hub's own client leaves. The pull then says that its commit is remembered, and that the cache has a later one.

**Options dropped.** Always replacing the ref takes a shared cache back. Always starting over starves overlapping pulls of a name that moves faster than they do.
A file of notes beside each ref would be exact, but other clients rewrite refs without it.

**Other places checked.** A folder has no ref. A job's cache is written from what the job holds.

**Cost.** One or two more lookups where the order is not plain, each of up to 30 s in an outage. Published names no longer wait five seconds.

**Tests.** `TestAfterAPullItsRefNamesThatCommitOrALaterOne`, `TestAPullOfTheLatestTagIsFoundWithoutARevision`.

**Later.** The fleet's time for the cache's commit was that of its last lookup, so one pull by hash made the old commit seem new, and every pull of `main` in an outage then exited 5.
A remembered listing of a commit now says when each branch last named it. The coordinator merges those times from all replies, as it does for pins, because the node with the best listing may know only the hash.
`TestALookupByHashKeepsNoOldCommitAsMainInAnOutage` spreads the three facts over three machines.
