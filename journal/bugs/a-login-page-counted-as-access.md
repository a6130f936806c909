# A redirect to a login page counted as access

Found by: an independent test of access.

**How it showed.** A hub sent callers without access to a login page. A user with no token got the gated weights that another had pulled.

**The cause.** Any redirect that left the hub passed for a link to the file.

**The fix.** [Only the file itself is a yes](../yes-no-or-unknown.md): its digest, its size or its first byte. A redirect that states none of them is followed, for one byte. If it ends at a page, that is a refusal.
Calling it a failure would have made it an outage, in which a revoked token's last yes still counts.

**Other places checked.** A 200 with an error in JSON, or with nothing, passed too, and three tests had stand-ins that relied on it. A registry's proof now uses the same check. The resolver's listing of one file already needed a digest and a size.

**The cost.** A mirror whose redirects do not describe the file gets one more request, and its store one, for each lookup.

**The test.** `TestOnlyTheFileItselfProvesAccess`.
