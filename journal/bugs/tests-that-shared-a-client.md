# Tests that shared a client

Found by: an independent run of `make test` on a busy machine.

**How it showed.** `TestTheResolverOutranksMemory` failed once, with "http: CloseIdleConnections called".

**The cause.** `httptest.Server.Close` closes the idle connections of `http.DefaultTransport`. A response with no body makes its connection idle just before its caller gets it,
so a parallel test that ended at that moment failed the request. This is from reading the library; the failure was not made to repeat.

**The fix.** All tests use `web.Client`, which has a transport of its own. The product never used the default one.

**The test.** The linter now refuses the default client, and reported every old use.
