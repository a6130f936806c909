# A lost answer that undid an unpublish

Found by: an independent test of publishing.

2027-01-09

A publisher was cut off for a few seconds, just as the voters bound its tag. Another machine pulled the tag and unpublished it. When the publisher was back, the
withdrawn weights were the latest again.

The daemon asked again, heard that its publish had been ended, and drew a new nonce. It now exits 3, and says that the tag has been unpublished meanwhile.

`unpublish` had the mirror image. When a site answered late, a second round ended every publish that the table had by then, which could include one made after the
first round had been seen. There is now one round, and the command names a site that did not answer when it chose. So such a site's own publish of the tag may need a second `unpublish`.

`TestAPublishThatIsSentAgainUndoesNoUnpublish` and `TestAnUnpublishSparesAPublishThatCameAfterItWhenASiteAnswersLate` show it.
