# A gated repository made an order ignore its interval

Found by: an independent test of watchers and orders

**How it showed.** With `--interval 1h`, the organisation was listed after 1, 2, 4... s, and then every two minutes.

**Cause.** Any trouble was taken for the scout's, and another was sent at once.

**Fix.** A scout says whether the origin answered. If so, the next waits for the interval. So where only some daemons have the token, finding one takes some intervals.

**Elsewhere.** The same holds for one repository that is refused or deleted.

**Test.** `TestARefusalDoesNotShortenTheInterval`.
