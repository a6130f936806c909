# A suspect is alive

Found by: the independent review of 068da50.

**How it showed.** Six members whose firewalls let nobody in reached their coordinator, and took a copy each. And half a minute after
a cut between two machines had healed, one fetched from the hub what the other held.

**The cause.** A peer that sends nothing for `--dead-after` becomes a suspect, and the coordinator treated a suspect like a peer that sends
wrong data: its pieces did not count at all. The suspicion lasted five minutes, for every file.

**The fix.** A suspect's pieces stay paid, and it is still introduced to others. Only the lease planner leaves it out
(`lease/withheld.go`), after three seconds in which it may deliver, and only once nothing else of the file is left to fetch. The slack is
spent, and then pulls wait and name it. A file with no slack, or a last part that fits under 1.3, is fetched again. A peer that answers
and refuses what it offers has shown that it lacks it, and is treated as before.

**The cost.** If the only holder of much of a file answers nobody, because of a firewall or a frozen disk, pulls wait until that is mended or
the operator runs `kettle give-up`. They used to go on after `--dead-after`.

**Tests.** `TestWhatAHolderOutOfReachCostsTheOrigin`, `TestAnOldSuspicionLeavesTheHolderTimeToDeliver` and
`TestAPullWaitsByNameForAMuteHolderUntilItIsGivenUp`.
