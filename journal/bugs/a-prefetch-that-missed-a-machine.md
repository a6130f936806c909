# A prefetch that missed a machine

Found by: the independent review of 068da50.

2027-01-05

`prefetch` and `pin` for many machines exited 0 without covering them all, in seven ways.

- **Silent.** A new coordinator listed a member that had not reported as unknown, and under `--label` the command forgot it once it was
  given up for dead. The coordinator now selects it by the labels that it inherited, and goes on listing one whose labels nobody knows.
- **Restarting.** A machine that said goodbye left the roster at once. It now stays for `--restart-grace`, and is named like a silent one.
- **Long paused.** A member that the site went on without, after `--dead-after` or `--split-wait`, was left out. It is now named as silent until it
  is dead or given up.
- **Damaged after it finished.** A machine that found a bad piece went on saying "done". It now fetches the piece again.
- **Reported long ago.** A report that had waited in a socket, while the issuer's daemon was paused, counted as new. Each now says which
  renewal of the order it answers, and one that is over about 4 s old counts no machine as done.
- **Lost after it finished.** "Done" was for good. A machine now counts only while it says so.
- **Evicted 30 s later.** A download was admitted if its data fitted above `keep-free`. Its ledger and listing then took the disk below
  that, and the next patrol evicted half of the release. A download now needs a little headroom for those.

The cost is that a machine that is switched off while others are still fetching fails the command, and that a release which fits within
about 0.05% is refused.

`TestAnOrderListsEverySelectedMachineThatIsAway`, `TestVerdicts`,
`TestAStatusThatWaitedInASocketCountsNoMachineAsDone`, `TestAJobThatLosesAFileIsNoLongerDone`,
`TestACommandForAllMachinesNamesOneThatHasLongBeenPaused`, `TestACommandForAllMachinesNamesOneThatIsRestarting` and
`TestAFileThatIsAdmittedLeavesTheMarginFreeWithItsLedger` show them.
