# The next page led out of TLS

Found by: an independent test of the clients.

2027-01-09

**How it showed.** Behind a proxy that ends TLS, a tree of over 1,000 files linked to its next page by `http://`. `huggingface_hub` followed that with its token in the clear.

**The cause.** The endpoint always called itself `http://`. A relative link would need no scheme, but Python does not resolve one.

**The fix.** It takes the scheme from `X-Forwarded-Proto` or `Forwarded`. Any caller may send those, since they change only its own links.

**Other places checked.** Relayed links, and the addresses in the answer to a write, use the same function. Redirects were relative already.

**The test.** `TestTheNextPageStaysBehindAProxysTLS`.
