# Two sites of one name

Found by: the recorded check of the promises.

2027-01-06

**How it showed.** Both seeds of a site of five lost their disks, and came back cut off. They confirmed a publish. The other three then said
that its tag did not exist, and gave an older one as the latest with no warning. From that publish on, the two denied every name that they had lost.

**The cause.** Each side had a majority of its own electorate, and took that for everybody who could say otherwise.

**The fix.** The publish cannot be refused; see below. But each side can tell that it may not be alone, and so stops saying "no" and "the latest".

- An electorate now starts only with most seeds, also when `--bootstrap-expect` is set. So a site that hears half of its seeds has no rival.
- A site that does not, and lacks as many machines as `--bootstrap-expect`, counts as not answering, here and in other sites. It still publishes,
  since no node may be needed. `kettle give-up` ends that.
- A site with no `--bootstrap-expect` and no other site may itself be the rival, at any time in its life. It never denies a name that it has not
  seen, and a pull without a tag says so. A tag that it has unpublished itself still gives exit 3.

**The cost.** Exit 5 and a note, in those cases. A site that retires most of its seeds has them until `--join` is changed or `kettle give-up` is run, though
its pulls still move a cache's refs. A lookup may wait for a seed that has just fallen silent. A first publish with most seeds not started waits for `kettle give-up`.
`NameReply` and the electorate each have a new field.

**Tests.** In `internal/node/names/seeds_test.go`: `TestWipedSeedsThatAreCutOffConfirmNoPublishThatTheirSiteDenies`,
`TestWipedSeedsThatHavePublishedDenyNoNameThatTheyHaveLost`, `TestAnotherSiteHearsThatSeedsAreMissing` and
`TestWipedMachinesWithFewOfTheSeedsStartNoElectorate`. The first once required the majority to give its latest tag with no warning just before the
seeds' publish, and not just after. The majority hears nothing in between, so no design that lets the seeds publish could pass that.

## What has no fix

Take two histories. In the first, two machines are started for the first time, with one as the seed, and one of them is asked to publish `v1`. In the second,
they were part of a site that has bound `v1`, lost their disks, and are started with the same settings, while no packet of the others reaches them. Their
settings, their disks and all that they receive are the same, and they do not know the others' addresses. So they do the same. Scripts rely on the first publish
succeeding with no further flag or step, and so the second succeeds too. Once the cut heals, pulls of that tag fail and show both contents, and none is lost.
A tag of the second site is also counted from one, so after the cut it may not be the latest.

The same argument holds for "no". Two new machines with `--bootstrap-expect 2` must be able to deny a mistyped name, or no lone site ever could. So two wiped ones
with that setting deny what they have lost. Only a setting above half of the site tells the histories apart.

A mark outside the data folder would not help: a reinstalled machine loses that too.
