# Two listings of one identifier

Found by: a tester of the clients, on real daemons

**How it showed.** A pull by identifier exited 8, "listed twice with different files", after its daemon had restarted. Meanwhile another machine had pulled
the same release from the hub, or added the same file under another name.

**Cause.** After a restart the target is looked up again, and another node's listing may answer. Any difference in keys or paths was taken for a false hub.

**Fix.** For an identifier, the pull plans again. Nothing can be mixed, since the result is checked against the identifier.

**Cost.** None.

**Test.** `TestAPullByIdentifierGoesOnWithAnotherListingOfIt`.
