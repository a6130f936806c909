# A comparison for every machine

Found by: a reviewer.

**How it showed.** Each `add --url` read the server's whole file to compare it. Six hundred machines that added one download took six hundred copies at once.

**The cause.** The comparison was each machine's own affair.

**The fix.** It is shared as a proof is. The subject is the URL's version and the file's SHA-256. One machine has the turn, and renews it while it reads, and the others
take its word for a match. After a mismatch or an error all compare by themselves, since one machine's flipped bit or proxy must not fail the rest. So does one that
hears no coordinator for ten seconds, or has no majority.

**The cost.** One more local read of the file, and up to ten seconds on a machine that is cut off. The one copy is outside the bound of the pulls, and is taken again for a new coordinator. An
addition that is refused still costs a copy.

**The tests.** `TestAdditionsOfAURLCostTheSiteOneCopy` and `TestATurnLastsWhileItsMemberReads`. A file that is overwritten during the comparison was suspected, and is
refused: `TestAFileThatIsOverwrittenAsItIsComparedIsNotAdded`.
