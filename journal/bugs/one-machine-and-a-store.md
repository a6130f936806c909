# One machine that could not reach its store

Found by: a tester of the clients, on real daemons.

**How it showed.** An S3 key was revoked. Over a minute later, while the store answered others, it got private objects on a machine with no route to the store, and on one whose clock was wrong.

**The cause.** Only for the hub was one machine's failure told from an outage.

**The fix.** The agent names the store's address with its failure. It and up to four others then send that address a `HEAD` with no signature. If only others are answered, or the store is limiting the
caller, or has blamed the machine's clock, memory needs the store's yes to that key and address from the last 40 seconds, on some machine. Presigned URLs are treated alike.
A store that answers the agent's `HEAD` and fails its lookup is taken to be failing, as before. A bare 503 to the `HEAD` of an object counts so too, since it gives no reason.

A tester of that found four faults, which are mended.

- A machine that was cut off from its site took its own silence for an outage. That now needs a majority, or the store's own word that it is failing (`TestAMinorityDoesNotTakeAStoresSilenceForAnOutage`).
- Amazon was probed at its global address, and not in the region. And a bystander's proxy that refused an `http://` store passed for the store, which kept memory from the site in a real outage. Such an answer
  now needs `x-amz-request-id` (`TestAStoreIsProbedInItsRegionAndAProxyDoesNotAnswerForIt`).
- The users of other stores crowded out the one machine with a route. They are now kept by store (`TestThoseWhomAStoreHasLetInAreAskedWhetherItAnswers`).

That left a site in which no machine that was asked had a route. So if the store gives the first few no answer at all, every member is asked
(`TestAStoreThatAnswersOnlyAMachineThatHasNotUsedItIsNotFailing`). One that says that it is failing is spared that (`TestOnlyAFewProbeAStoreThatSaysThatItIsFailing`).

The address is behind a pointer, in room that the two messages had spare. The simulation charges for a message by its size in memory, and 16 more bytes in every lookup drew one of the weak seed's
[late schedules](tests-that-passed-by-their-seeds.md).

**The cost.** A machine with no route waits for such a yes, as it does for the hub's. A failing store gets up to five more requests for each question, and memory waits up to four seconds for a
machine whose request hangs. In a site of over five, a store that is silent is tried by every member, and memory waits up to eight seconds.

A minority waits while the store is silent, as the survivor of two does if the other had the deciding vote and also ran the store. It cannot tell that from a cut.

**The test.** `TestOneMachinesFailureIsNoOutageOfAStore`.
