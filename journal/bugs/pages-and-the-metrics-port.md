# Web pages and the metrics port

Found by: the independent review of 068da50.

**How it showed.** Found by reading, and confirmed: the `--metrics` port answered any `Host` and `Origin`, so a web page
could read it by DNS rebinding. The documents said that it could not.

**Cause.** That port had a server of its own.

**Fix.** It uses the endpoint's kind of server, with the same guard and the same limits. It also accepts the machine's own
host name.

**Cost.** A scraper that calls a node by another name needs that name in `--endpoint-name`.

**Tests.** `TestTheMetricsPortIsClosedToPages`.
