# Pictures that need only a login opened a gate

Found by: an independent test of an earlier fix, as three leads. Tests of a whole node confirmed them, and showed a fourth.

2027-01-09

**How it showed.** A gated repository had a card and a picture on `main`, which its hub served to any login, and weights on a branch.

- After a forced push, a token that the gate refuses could go on with a pull of the weights.
- A revoked reader that pulled the card became the node's last word on it, which overrules the refusal that another node has heard, and so revives its grant in an outage.
- Where `main` had only the card, a true reader lost a dropped commit that it had asked for by its hash.
- 64 commits of cards pushed a reader's grant for the weights out of the ledger.

**Cause.** [The mark `guarded`](a-card-that-opened-a-gate.md) was set if the hub refused the pictures to a caller with no token. That shows a login, and not a gate. And grants for cards shared a record with the others.

**Fix.** The hub is asked the question itself, by `auth-check`, which `huggingface_hub` uses for it. The token must pass, and a caller with none must not. That is a fact about one caller, so a remembered listing loses the mark.
Grants for cards are recorded under a name of their own, in the same format.

**Rejected.** To trust no gated commit of pictures would keep each reader who was once refused, as most are before they apply, from such a dataset in every outage.

**Other places checked.** Held commits, restricted additions and renewals all go by the same mark. A repository that is private only because its hub wants a login has no gate, and now has the mark.

**Cost.** Up to two requests for a gated commit that has only cards and pictures. On a mirror without `auth-check`, such a commit takes back no refusal and answers for no dropped one. The public hub could not be reached, so the lab's hub follows the library's documentation.

**Tests.** `TestPicturesThatAnyLoginGetsConfirmNoAccessAfterAForcedPush`, `TestCardsOverruleNoRefusalThatANodeHasMissed`, `TestAReaderKeepsADroppedCommitThoughOnlyACardIsLeft`, `TestCardsTakeNoRoomFromAGrant`, `TestARememberedCardConfirmsNoAccessForAnotherCaller`.
