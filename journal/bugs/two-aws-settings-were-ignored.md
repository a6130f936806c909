# Two AWS settings were ignored

Found by: an independent reading of the origins' code.

**How it showed.** A store whose authority was in `AWS_CA_BUNDLE` was not trusted. With `AWS_IGNORE_CONFIGURED_ENDPOINT_URLS`, Kettle asked another store than `aws` would.

**Cause.** Kettle sends its own requests, and read neither.

**Fix.** The daemon trusts that bundle beside the others in its environment. The command ignores every configured endpoint if the variable or the profile says so.

**Other places checked.** A caller's bundle, or its profile's `ca_bundle`, is not passed to a daemon. Other users' downloads rest on what that trusts, and the error names the setting to use.

**Tests.** New rows in `TestAPrivateAuthorityIsTrustedOrItsFileIsBlamed` and `TestTheCredentialChain`.
