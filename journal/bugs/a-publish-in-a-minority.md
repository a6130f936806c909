# A publish in a minority

Found by: the independent review of 068da50.

2027-01-05

`publish` exited 0 on two machines of five, with a note that its own site had not answered. The other three then denied the tag, with no
warning. A registrar bound a tag whether or not it had a majority, and the last step only reported who had not saved it.

A registrar now binds, or passes a proposal on, only with its own site's majority, and `publish` waits until that majority has saved the
binding. An `unpublish` that began in a minority looks again once it has one. The cost is that a minority cannot publish.

`TestAMinorityNeitherBindsNorAnswersHoweverItsRosterShrinks` and `TestAPublishThatLosesItsMajorityAfterBindingDoesNotSucceed` show it.
