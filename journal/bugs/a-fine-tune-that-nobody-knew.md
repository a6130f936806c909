# A fine-tune that nobody knew

Found by: a tester of the clients, on real daemons.

**How it showed.** Somebody added new weights along with a private base's tokenizer. Its identifier exited 3 for colleagues who could read the base, for the owner with a new token,
and for everybody once the base was squashed.

**The cause.** The listing was offered only to the tokens that the machine had seen, and was bound to one commit.

**The fix.** The listing records the repositories' identifiers. It is offered to any token, and the asking machine has the hub confirm that the token may read those very repositories: at
the commit, or at the main branch if that is gone. A refusal does not name them. Where the hub gives no `_id`, an heir to the name would pass, so only the earlier tokens are let in, though also after a squash.

A tester of this fix found two leaks. A file that had been purged from its repository went to those who were let in later, so the main branch now stands in only for a token that has
had the addition. And a machine of the build before took the offer without checking identifiers, so a new token is offered a listing in which such a machine finds no commits.
The offer to a new token also hid a public release of the same files in an outage, so it now ranks last (`TestARestrictedAdditionHidesNoPublicRelease`).
The same tester found that a file of two private repositories was bound to the one last pulled. Each token is now bound to its own (`TestAnAdditionIsForTheReadersOfEitherSourceOfItsFile`).

**The cost.** After a squash, a new token cannot pull it. A stranger who has the identifier learns that the fleet knows it. What an earlier build has added must be added again to gain this.

**The test.** `TestAnAdditionWithAPrivateFileIsForThatRepositorysReaders`.

**Still open.** Without an `_id`, a new reader would have to show that the hub serves it each private file, and the listing does not say which those are. That has not been built.
`TestANewReaderGetsAnAdditionWithoutIdentifiers` shows it.
The hub's yes to a reader is also not saved, so memory cannot repeat it in an outage, as a tester found. No cure has been tried. `TestAReaderOfAnAdditionIsRememberedForAnOutage` shows it.
