# Kettle's own allow list closed a public artifact

Found by: an independent test of an earlier fix.

2027-01-09

**How it showed.** An ordinary user was kept from a registry's internal store. In the next outage, even root could not pull that public artifact.

**Cause.** [The guard's](a-registry-that-named-an-internal-server.md) denial was saved as the registry's refusal of callers with no login.

**Fix.** It is marked as due to the machine's own settings, and so is not saved.

**Test.** `TestOnlyAnOutsideRegistryIsKeptFromInternalServers`.
