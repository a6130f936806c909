# A URL with a query waited twice in an outage

Found by: an independent test of an earlier fix.

2027-01-09

**How it showed.** With a silent server, a stored URL with a secret query took 56 s, against 23 s before. With 503 it took 6.6 s and then 3.6 s, against 3.1 s and 0.1 s.

**Cause.** [Such a URL is asked for twice](two-graces-cost-two-copies.md), without the grace and then with it. The coordinator took those for unrelated questions, and each sat out its own failure.

**Fix.** A member's failure at the first question counts for the second, if memory would have answered the first within the last 3 s. Grants and refusals are searched again, as before.

**A wrong guess.** To tell all askers at once made those whose turn was still under way begin again. Each is now told after its own.

**Cost.** Machines that share a question take their turns one after another, as for any URL. So with a silent server, the first waits 32 s and the second 40 s. With a coordinator of 0.2.0 nothing changes.

**Test.** `TestAURLThatIsAskedAgainWithItsGraceDoesNotWaitTwice`.
