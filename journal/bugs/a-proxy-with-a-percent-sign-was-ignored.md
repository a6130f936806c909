# A proxy with a bare % was ignored

Found by: an independent test of access.

**How it showed.** With a % in the password of `HTTP_PROXY`, the daemon went to the origin directly.

**The cause.** The library does without a proxy that it cannot parse.

**The fix.** Such a request fails, and the message says how to write the sign.

**Other places checked.** `HTTPS_PROXY` and `ALL_PROXY` have the same fix.

**The test.** `TestAProxyThatCannotBeReadIsNotDoneWithout`.
