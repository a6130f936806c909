# A bound tag that passed for refused

Found by: the recorded check of the promises.

2027-01-09

A `publish` exited 2, saying that its machine was drained, although its tag had been bound.

[An earlier fix](overtaken-by-a-drain-or-an-unpublish.md) covered a drain after the voters had answered. It missed one after their answer was lost, and one before a request was sent again to a restarted
daemon. From the moment that the voters may have been asked, any refusal, a lack of room included, now exits 5 and says that the tag may be bound. It costs nothing.

My first version did that to the voters' own refusal too, if this machine had yet to hear of the winner. `TestAPublishThatLosesARaceInAnotherSiteIsRefused` guards that.

`TestAPublishThatIsDrainedWhileItsAnswerIsLostDoesNotPassForRefused` shows it.
