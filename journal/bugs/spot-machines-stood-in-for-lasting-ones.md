# Spot machines stood in for lasting ones

Found by: an independent test of published names.

2027-01-10

**How it showed.** In three ways, each with every drain exiting 0.

1. A site's lasting machines handed their release to another site. Repair then copied it home to spot machines, and the lasting keepers gave it up.
2. Beside a site of only spot machines, the drains left both copies there.
3. The last lasting machine of a site that was cut off gave its vote to a spot machine, and a standing order went with that.

**The cause.** Each path asked its own question: whether a lasting machine *votes*, whether a machine is in the release's home, whether this is the site's *last* machine. A drained machine gives up its vote, so a site that was being retired looked like one of only spot machines.

**The fix.** `registry/lasting.go` decides which machines may be chosen and whose word counts, from the members and the keepers, and not from the register. A lasting machine anywhere outranks a makeshift at home.
A lasting machine that drains or trims checks the same rule itself, since its coordinator may be of the last release. A drain that leaves only spot voters has another site save the table, and waits if the fleet has no other site.

I considered leaving the vote with the drained machine. The spot machines would then have no quorum once it was stopped, and could not say what "latest" is.

The same search found a fourth way. Once all machines were drained, the last vote went to the coordinator, whose own drain might have exited 0 long before. It now stays with a machine that still votes, whose drain therefore still waits.

**What it costs.** What a site of only spot machines publishes now crosses to a site with lasting ones, once, if the tag outlives `--restart-grace`. A release that moves gets its second copy as soon as the first is whole, where it waited half a minute.

**The tests.** `TestASpotMachineNeverStandsInForALastingOne`, `TestTheLastLastingMachineLeavesItsTableToNoSpotMachineOfItsSite` and `TestTheLastVoteDoesNotGoToAMachineWhoseDrainHasEnded`.
