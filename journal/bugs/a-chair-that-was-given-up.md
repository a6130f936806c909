# A chair that was given up

Found by: a tester of the core, on real daemons.

2027-01-06

**How it showed.** The coordinator of a site of two hung. The operator ran `kettle give-up` on the other machine, and tags were published and unpublished there. When the first woke, it answered the waiting pulls from its old table, with no warning.

**The cause.** The chair of two voters is a majority by itself, so its head count ended before it had heard anybody.

**The fix.** A count that rests on the tie waits until the other polls have ended. An answer brings the later table and electorate.

**The cost.** While exactly half of the voters are silent, a lookup takes half a second longer, and the first takes two seconds.

**Test.** `TestAChairThatWasGivenUpAsksBeforeItAnswers`.
