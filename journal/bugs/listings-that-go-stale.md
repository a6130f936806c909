# Listings that go stale

Found by: the independent review of 068da50.

**How it showed.** A pull never ended, although a new one succeeded at once. It happened when the only holder of a URL
without an ETag left, when a URL with a digest was listed while it was still being copied to its server, and when a branch
was squashed. A server that shortens ranges, or always compresses, also kept a pull waiting.

**Cause.** A pull keeps its listing, and each of these failures was taken for trouble that would pass.

**Fix.** Each now makes the command look its target up again. The coordinator says when not even a silent node may have a
file that has no origin. A URL of another size than was listed has changed. A pull that has waited five seconds for a commit
that the hub has since refused starts over, and goes on with its branch if the commit is really gone. That also covers a
restart of the daemon after a squash. A pull that named the commit fails.

A shortened range is taken, and the rest is asked for. A server that compresses although asked not to fails the lookup, with
the reason.

**Cost.** A squash is noticed at the pull's next renewal of access, so within 40 seconds.

**Tests.** `TestAURLWithoutAnETagOutlivesTheNodeThatDownloadedIt`, `TestAURLWithADigestThatHasGrownHasChanged`,
`TestAPullOfABranchOutlivesItsCommit`, `TestAShortenedRangeGivesWhatItHas`, `TestAnswersToAWholePull`.
