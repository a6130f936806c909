# Many small releases stopped a site

Found by: the independent review of 068da50.

**How it showed.** With no fault, a dozen pulls of 400 small files each stopped every download in a site. On busy cores one
such pull was enough to fail `TestTwoThousandSmallFiles`.

**The cause.** For each lease that it granted, the coordinator asked every wanted file for an offer, and each offer searched
every lease. A round took seconds. The coordinator's clock took that for a pause, which is right, since it had sent no
heartbeats meanwhile. After a pause it withdraws its drafts, so the next round had the same work to do.

**The fix** bounds the round, and leaves the rule about pauses alone.

- At most 512 files, and those with leases, are planned at once (`lease/agenda.go`). Every release gets one place before
  any gets a second, and a file that gets no lease gives its place up after two seconds.
- A file's offer is ranked once a round, leases are indexed by file, and a round grants at most 128 on the origin.
- A node's pulls share 2,048 files under way (`node/window.go`). Without that, 80 pulls on one machine ran out of descriptors.

The new order of random draws showed that tiny files stayed with one fetcher only while it had a lease on one, so
`TestTinyFilesDependOnOneFetcherAmongUnprovenMembers` failed for 9 of 50 other seeds. The table now remembers that fetcher.

Small files now arrive in bursts, so a pull's next files are opened in any order. Room is therefore made for all that are under way
together, or `TestAPullOfManyFilesEvictsOnlyAFewTimes` would see one eviction for each.

With 320 pulls of 400 files on four machines, a small pull on one of them takes 0.3 s, and `status` 50 ms.

Beside 160 such datasets, a pull of 2 MiB still waited for over half a minute. The release with the fewest bytes left went first, and a dataset
of tiny files has few bytes but many requests. No file now counts as less than a piece (`TestASmallModelGoesBeforeManyDatasets`).

**The cost.** Beyond 512 wanted files, a new pull may wait 100 ms for its turn. Beyond five large pulls on one machine, each
has fewer files under way.

**Tests.** `TestARoundOfPlanningDoesNotGrowWithTheFilesThatAreWanted`, `TestASmallPullGetsALeaseAtOnceBesideManyDatasets`,
`TestFilesThatCannotBeHadDoNotKeepTheirTurns` and `TestManyPullsShareOneBoundOnTheFilesUnderWay`.
