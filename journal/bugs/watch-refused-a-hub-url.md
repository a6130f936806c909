# `watch` refused a repository's URL

Found by: a review of the commands, and then shown on a real daemon.

2027-01-09

**How it showed.** `watch https://HUB/ORG/NAME` exited 2, saying that this has no versions. `pull` takes it.

**Cause.** Only the node knows its hub, and `watch` judged the address before it had asked.

**Fix.** It reads a URL with the function that `pull` uses.

**Other places checked.** `path`, `run`, volumes and the commands that manage the store did so already.

**Cost.** A URL that has no versions is refused only once the daemon has answered.

**Test.** `TestWatchTakesTheURLOfARepository`.
