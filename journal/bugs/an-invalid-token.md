# An invalid token

Found by: the independent review of 068da50.

2027-01-05

**How it showed.** The hub rejected a token with 401. In a later outage that token was refused the same repository, and was given
another private one that it had once been allowed.

**The cause.** Every refusal was recorded for one repository, although the hub had spoken of the token.

**The fix.** A 401 that answers a token, and names no other reason, is passed on as a refusal for every repository. It outranks each
permission that is older. A 403 or a 404 still speaks only of its own repository, since tokens can be limited to some.

**The cost.** If the hub sends such a 401 by mistake, that token gets no remembered listing of a repository until the hub has let
it in there again.

**The test.** `TestAnInvalidTokenOpensNoOtherRepository`.
