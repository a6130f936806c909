# Three waivers of the trials' judge were too wide

Found by: an independent review of changed tests.

2027-01-09

**How it showed.** By reading. Five made-up records with a flaw then passed the judge.

**The cause.** Each waiver was added with a fix, and covered more than that fix's new behaviour:

- A web seed could give no refusal whenever any machine was off, even one that had never been on, and could take its whole timeout for that.
- A user's `add` could be refused for its share by a count that included refused additions, and the same one twice.
- A remembered pull could leave the cache's branch at any later commit, whether or not a pull had put it there.

**The fix.** The web seed must answer before its timeout, and the machine must have been on. The share counts each addition once, and none that was refused. The later commit must be one that this user got on this machine.

**Cost.** None: only the judge has changed.

**The test.** Eight more cases of `TestTheModelObjectsToEachFlawAndToNothingElse`, of which five fail without the change.
