# Pictures had no grace after a refusal

Found by: an independent test of an earlier fix.

2027-01-09

**How it showed.** On a mirror without `auth-check`, a token was refused a gated set of pictures, was let in, and pulled it. In the next outage its pull exited 5.

**Cause.** [Such a yes takes back no refusal](pictures-that-need-only-a-login.md), since any login may get pictures. So the node saves no grant, and the coordinator would ignore one.

**Tried.** The grant was saved, and was reported with an optional mark. The coordinator held its own date against the latest refusal. It covered that one commit, and the refusal stood for the rest. That cured the wait.

**Why it was undone.** An independent test of it showed a leak in a site with a daemon of 0.2.0. In an outage, the coordinator gave that daemon the remembered pictures for a token that had been refused the weights.
The daemon [saved a grant for the whole repository](an-old-grant-for-pictures-opens-the-weights.md), later than the refusal, and every machine then gave that token the weights: 4 of 4 histories. A leak is worse than a wait, so this is still open.

**Wrong guess.** That a mark which 0.2.0 ignores is safe. Only its coordinator had been thought of, and not what its members make of the answer.

**Rejected.** To count every grant that is later than a refusal would trust a date from before a clock was set.

**Left to try.** The same fix, with such answers withheld from members of 0.2.0, or once a site can no longer have any.

**Test.** `TestPicturesLastThroughAnOutageThoughTheirReaderWasOnceRefused`, expected to fail.
