# Freeing an abandoned tag

2027-01-10

## The problem

A new tag is bound tentatively, and then confirmed. If the publisher died in between, after an earlier attempt had lapsed, the keepers let go and nobody confirmed it.
The tentative record still held the tag, and other files were refused because it was "bound for good". `TestAnAbandonedPublishThatLeavesNoCopyFreesItsTag` showed that.
The record cannot simply be ignored: a site that is cut off may have confirmed it.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Unpublish the tentative record | A delayed request to bind confirms an unpublished record, and the tag then has two contents. |
| The keepers free the tag as they let go | It would work, but keepers may be gone, so the next publisher needs the same code anyway. |
| Two records: a fence in every site, and then the freeing | It closes only the moment between the first site's commit and the last's, for a third publisher during a cut. That is an ordinary split, which fails loudly. |
| The next publisher of other files asks every site, commits one `freed` record in all, and only then binds | Chosen. The record both frees the tag and refuses the old publish. It means nothing for a publish that was confirmed after all. |

While a site is silent, that publisher waits and names the site.

## A wrong guess

I meant to let a freed binding still count as the owner for a new publish of the same files. But then that publish is confirmed in one step, in the same decision that confirms a pending rival. A freed binding now counts for nobody.
