# If-Match was ignored

Found by: an independent test of the endpoint.

**How it showed.** A resume that sent `If-Match` with the old ETag got 206 and the new version's bytes.

**Cause.** The endpoint read only `If-Range`.

**Fix.** A file that does not meet `If-Match` gets 412, by a branch or a commit, from the daemon or a job. A request that names the right ETag is exempt from the rule for
careless resumes, and `*` is not. It follows RFC 9110, and was not compared with the real hub.

**Other places checked.** Ignoring `If-None-Match` only sends right bytes again. The conditions on dates do not apply, since no response has `Last-Modified`.

**Test.** `TestIfMatchIsHonoured`.
