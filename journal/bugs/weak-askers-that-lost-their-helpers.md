# Weak askers that lost their helpers

Found by: the author of the fix for new voters, whose new field drew the simulated schedules afresh

**How it showed.** `TestWeakAskersAreServedThroughCachesSmallerThanTheRelease` missed its 20 s on 28 seeds of 100, and took up to 99 s.
`TestPiecesAreNotTrappedBehindWeakAskers` missed on 45% and 24%.

**Causes.** The first coordinator is itself a weak asker, and steps down just as helpers are found. Its successor lost three things.

- It knew no threshold for a slow uplink, so weak askers passed for proven ones, and got the leases.
- The slow askers were the last to reach it, so it saw no need for helpers, and gave every lease to the one asker that had yet to be found slow.
- It introduced askers only to helpers that it had invited itself, and only the askers that were there. The others got those pieces from weak uploaders.

**Fix.** A coordinator keeps its predecessor's threshold until it has measured the origin, and keeps using the helpers that it finds. Askers get no lease for up to a second while helpers
are being found. Every asker is introduced to every helper, whichever came first.

**What is left.** About one run in twenty still takes over 20 s, and the worst of 430 took 32 s. `TestWeakAskersMakeNoScheduleLate` is expected to fail.

**Cost.** The origin link can idle for up to a second when the askers are first found slow.

**Tests.** `TestWeakAskersKeepTheirHelpersThroughAChangeOfCoordinator`. `TestPiecesAreNotTrappedBehindWeakAskers` has its first seed and limit again.
Its runs on more seeds are now `TestWeakAskersMakeFewSchedulesLate`, which allows 3 late ones of 12 where it allowed 10 and 7.
