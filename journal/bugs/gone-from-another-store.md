# Gone from another store

Found by: a tester of the clients, on real daemons.

**How it showed.** Somebody got a 404 for the same `s3://` address from another store. In this store's next outage its own callers waited for files that their machine had. And a bucket that had been deleted,
and refused, came back in an outage.

**The cause.** That a prefix is gone was kept by its address alone, which names no store. `NoSuchBucket` was not taken for a refusal at all.

**The fix.** Both are reported with the store's realm. Nodes that have no listing cannot tell which store a question is for, so the coordinator asks again with the realm of the listing that it has found.

**The cost.** One more round of searches in an outage, if any store has denied that address since the caller was last let in.

**The test.** `TestWhatIsGoneFromOneStoreIsGoneFromThatAlone`.
