# A fine-tune that nobody knew

Found by: a tester of the clients, on real daemons.

**How it showed.** Somebody added new weights along with a private base's tokenizer. Its identifier exited 3 for colleagues who could read the base, for the owner with a new token,
and for everybody once the base was squashed.

**The cause.** The listing was offered only to the tokens that the machine had seen, and was bound to one commit.

**The fix.** The listing records the repositories' identifiers. It is offered to any token, and the asking machine has the hub confirm that the token may read those very repositories: at
the commit, or at the main branch if that is gone. A refusal does not name them. Where the hub gives no `_id`, an heir to the name would pass, so only the earlier tokens are let in, though also after a squash.

**The cost.** A stranger who has the identifier learns that the fleet knows it. What an earlier build has added must be added again to gain this.

**The test.** `TestAnAdditionWithAPrivateFileIsForThatRepositorysReaders`.
