# A machine with the wrong key advised giving up its site

Found by: an independent test.

2027-01-09

**How it showed.** One machine of three restarted with another fleet key. Two warnings and a failed pull advised `kettle give-up`. Once that was run, it denied a tag that the others had published meanwhile.

**The cause.** The membership gave the same advice for a member that answers with another key as for a silent one. The wait for voters did not tell them apart at all.

**The fix.** Both name the key, and advise `give-up` only once those machines no longer answer.

**The command** itself [is refused too](a-wrong-key-gave-up-its-site.md).

**The tests.** `TestAMachineWithTheWrongKeyDoesNotAdviseGivingUpItsVoters` and `TestOnlyAMajorityGivesUpMembersThatHaveAnotherKey`.

**Cost.** None: only messages have changed.
