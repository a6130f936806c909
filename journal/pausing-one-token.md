# A 429 pauses a token, and not a release

2027-01-05

## The problem

The coordinator kept one health record for each release, and a `Retry-After` paused it. One caller whose token was over its quota
therefore stopped the release for everyone, for up to an hour.

## Options

I reasoned about these, and built only the last.

- **Pause the member that got the 429.** It needs nothing new on the wire. But 600 machines usually share one token, and each would
  find out for itself, against a hub that has asked for quiet.
- **One health record for each token.** Then an outage, which concerns all tokens, is also discovered once for each.
- **Keep the origin's health for the release, and pauses by token.** A want carries 8 bytes of the token's keyed fingerprint, which
  the coordinator already sees in lookups.

A hub may also limit by address, and then every token is refused. So each new pause still counts as one failure of the origin. After three
in a row, tokens are tried one at a time, up to 2 s apart. In a test, 600 tokens that are all refused make under 100 requests in a minute.

## What I first got wrong

I meant to note the token when the lease is granted. But a node fetches with the token of its latest caller, which can change while
the lease is on its way, and then the good token would be paused for the spent one's 429. The return names the token that was used.
For the same reason, a node with two callers now moves to the other's token when one is throttled.
