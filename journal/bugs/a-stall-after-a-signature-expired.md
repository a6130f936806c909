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
