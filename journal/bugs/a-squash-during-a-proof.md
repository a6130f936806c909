# A squash during a proof

Found by: a tester of the clients, on real daemons.

**How it showed.** A repository shared a file with a private one, and was squashed during a pull. That exited 4, though the token could read both.

**The cause.** Every lasting error of the sample counted as a failed proof.

**The fix.** A missing commit, or a changed URL, is passed on as what it is, so the pull starts over. It still gets no file without a proof.

**The test.** `TestASquashDuringAProofIsNoLossOfAccess`.
