# The endpoint fetched from any registry

Found by: an independent test of access.

**How it showed.** With default settings, any user asked the endpoint for an escaped `oci://HOST/NAME` as a repository. The daemon asked that host, and sent the user its file.

**The cause.** The endpoint took any name that parsed as a repository, and only the control socket confined targets to `--allow-origin`.

**The fix.** The endpoint takes only the hub's names, and the webseed confines its identifiers. Those are the only two places where it makes a target of what a caller sent.

**Other places checked.** A user's pull by identifier had the daemon ask the artifact's registry unconfined. It now exits 4 unless that registry is allowed. Delivering it from peers without asking was rejected, since
access must end within a minute by identifier too. `add --url`, `prefetch` and `keep` are the operator's, and the volume driver confines its targets. A renewal asks only a server that its pull was allowed.

**Not done.** Turning `Target.Confined` round, so that a target is confined unless it says otherwise. The field is part of a question between nodes, and a coordinator of 0.2.0
would drop the new one and answer a question that nobody had asked.

**The test.** `TestNoUserHasTheDaemonAskARegistryThatIsNotAllowed`.
