# A job could not upload under the login profile

Found by: an independent test.

2027-01-10

**How it showed.** With `HF_ENDPOINT` set to the machine's daemon, as the package's profile does, an upload under `kettle run` got 403.

**Cause.** The job relayed to that address over TCP, and the daemon knows a job only by its socket.

**Fix.** Before it relays a write, the job asks the user's endpoint and its own daemon for a random text that each endpoint has. If the two are equal, it uses the socket. Comparing addresses would miss other spellings and proxies.

**Cost.** One small request to a user's own endpoint before each write.

**Test.** `TestAJobMayWriteThoughItsUserHasSetTheDaemonsEndpoint`.
