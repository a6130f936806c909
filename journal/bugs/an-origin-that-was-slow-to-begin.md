# An origin that was slow to begin

Found by: the author of [an earlier fix](deadlines-that-ignored-progress.md).

2027-01-09

**How it showed.** A pull never ended if each answer took over two minutes to begin, for a listing, or one for a range, or half of one for a plain URL.

**Cause.** Three layers each had a last limit: the HTTP client, the fetcher's watchdog, and the coordinator's limit on a hung lease.

**Fix.** The client doubles the patience of its request in the background, and gives a slow server twice what it last took. The watchdog, once its own patience has grown to 15 s, leaves the wait
for headers to the client, also while a URL's version is confirmed. The coordinator adds twice the longest recent wait for a first byte to its limit.

**A failed attempt.** With one request in the background, a long one that was lost in an outage kept the client from timing the server afterwards. A usual one now runs beside it.

**Cost.** With 40 s for each answer, a real pull of 3 MiB by URL took eight and a half minutes. Two open requests, not one, to a server that keeps timing out. After a lease has hung for a minute, the release's next gets three. Each delivery halves the addition.

**Tests.** `TestAServerMayTakeAnyTimeToBegin`, `TestAnOriginMayTakeAnyTimeToBegin`, `TestLeasesOutlastAnOriginThatIsSlowToBegin`.
