# A URL that was withdrawn

Found by: the independent review of 068da50.

**How it showed.** A server answered 404 or 410 for a file that the site had pulled before, and pulls went on delivering it.

**Cause.** The coordinator took a plain server's "no such file" as a reason to search the remembered listings, as it does in an outage,
and any public one that it found was the answer.

**Fix.** That word of the server is final. The node that hears it passes it on as a refusal, as it does the hub's, so a later outage does not
bring the file back. A pin still outlasts it, and the pull then says that it used one.

**Cost.** A file that its server has removed can be pulled by its URL only if an operator has pinned it.

**Tests.** `TestAWithdrawnURLIsNotDeliveredFromMemory`, `TestMemoryDoesNotOverruleAServerThatHasNoSuchFile` and
`TestAPinnedURLOutlastsItsWithdrawal`.
