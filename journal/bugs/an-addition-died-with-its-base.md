# An addition died with its private base

Found by: an independent test of the operator's tools.

**How it showed.** A user added a private base with an adapter of its own. Once the hub had deleted the base, nobody could pull even the adapter, though it was kept.

**The cause.** The whole addition needed the hub's yes.

**The fix.** After a refusal, the adder and the operator still get, on that machine, every file that did not come from the repository. The error says so.

**Not done.** Giving them the base's files too. The hub answers alike for a deleted repository and a revoked token, so `add` would become a way to outlast access, against `TestAddingPrivateFilesDoesNotOutlastAccess`.

**Other places checked.** `path` and `run` take the same way. The volume driver asks for a pod, and gets nothing by it.

**The test.** `TestAnAdderKeepsItsOwnFilesWhenTheirPrivateBaseGoes`.
