# A stall after a signature expired

Found by: the independent review of 068da50.

**How it showed.** `TestANewSignatureGoesOnFromAnExpiredOne` failed once, with over 1 MiB fetched twice. Pausing the store
for 2.5 seconds around the signature's expiry repeated that in three runs of six.

**Cause.** A node hangs up on a response that is silent for 1.5 seconds, and asks again from the next byte, which normally
costs nothing. With an expired signature the new request is refused, so every unfinished piece was lost. The pull could also
give up while such responses were still arriving.

**Fix.** Before it hangs up on a presigned response, the node asks for one byte. Unless that works, it waits up to 30 seconds
for the response. A pull does not give up while one of its own leases is running. The test is unchanged.

**Tests.** `TestAResponseThatCannotBeAskedForAgainIsAwaited`.

## A stall that ended during the probe

Found by: a test that failed on starved cores.

**How it showed.** The same test failed again, with 1.3 MB sent twice. Six runs with no pause of the store, or pauses of 1.7 to 8 s, did not repeat it. Three pauses of 1.4 or 1.5 s did: 0.1 to 1.3 MB in five runs of seven.

**Cause.** The store woke while that one byte was being asked for. It answered, and sent the silent responses on too. The node took the answer as proof that they had hung, and closed them with those bytes unread.

**Fix.** After a probe that is answered, a response gets 200 ms more, and any byte ends the wait. In sixteen runs with those pauses, at most 4 KB was extra. The test is unchanged.

**Other places checked.** The probe of the hub for a tiny file had the same flaw, and has the same fix.

**Cost.** Such a response that has really hung is resumed 200 ms later.

**Test.** `TestAResponseThatRevivesWhileItsOriginIsProbedIsKept`.
