# The latest tag ends in mid-download

Found by: the recorded check of the promises.

2027-01-06

**How it showed.** A pull of a name without a tag exited 3 when that tag was unpublished during the download, although the name had others.

**The cause.** The node knew only that the pull's commit was gone, and the pull never looked a published name up again.

**The fix.** A listing says whether it was asked for as the latest. If so, its end is a change and not a "not found", and the endpoint answers 502 where it
answered 404. The pull starts over with the name, as it does for a squashed branch. That also holds if it learns of the unpublish from a daemon that has restarted.
Each such restart takes an unpublish, so they are not limited. `prefetch` had the same fault, with exit 1, and starts over too.

A tester found that both commands started over only once a lookup of the old commit said "not found", which it cannot while a site is down. To ask for the
latest tag again denies nothing, so the temporary form of that answer now does as well (`TestAPullWithoutATagStartsOverThoughAnotherSiteIsDown`).

The recorded check found that such a pull said "The latest tag of…" twice, and a script that read the first line was misled. That sentence now comes once, after the delivery.

**The cost.** What was downloaded for the first tag. Its files that the second lacks are left in the folder, and named, as after any earlier pull.

**Tests.** `TestADownloadOfANameWithoutATagOutlivesAnUnpublishOfItsLatest`, `TestAPullWithoutATagStartsOverWhenItsTagIsUnpublished` and
`TestAPrefetchWithoutATagStartsOverWhenItsTagIsUnpublished`.
