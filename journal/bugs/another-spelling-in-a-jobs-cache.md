# Another spelling in a job's cache

Found by: a tester of the clients, on real daemons

**How it showed.** Under `kettle run ORG/MODEL`, an offline load of `org/model` got the older commit in the user's own cache, and an online one the held commit.

**Cause.** A job's cache links to the user's repositories, but for those that it holds. It compared their names exactly, and the hub ignores case.

**Fix.** Another spelling of a held name links to the held repository.

**Cost.** None.

**Test.** `TestAJobsCacheGivesEverySpellingOfANameTheHeldCommit`.
