# The latest tag after a split

Found by: a tester of the core, on real daemons.

2027-01-06

**How it showed.** The link between two sites was cut. One published two tags, and then the other published a third. Once the link was back, the second
tag was the latest everywhere, with no warning.

**The cause.** A tag's sequence was one more than the highest that its side knew, so the side that published more often won.

**The fix.** The sequence is now at least the time in milliseconds. It is still a counter: a tag comes after all that were known when it was bound, so a wrong
clock cannot keep an old one the latest. Between the sides of a split, clocks are the only evidence that there is. So a binding also counts the tags that it knew, and
if more have turned up before the latest, a pull without a tag says that the order rests on clocks.

**The cost.** One more field, large numbers in `sequence`, and that note until the next publish.

**What the first version broke.** A binding still took the highest sequence of its entries. So a coordinator that woke from a pause, and bound an older tag a second
time, made that the latest. The same tester found it. A binding now keeps the lowest sequence that was confirmed.

**Tests.** `TestTheTagThatWasPublishedLastInASplitIsTheLatest` and `TestATagThatIsBoundAgainLaterDoesNotBecomeTheLatest`.
