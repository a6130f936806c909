# An order for an organisation took its old private repositories

Found by: an independent test of b7b3db12.

2027-01-10

The list of repositories to leave alone was made with the token of whoever gave the order. The machine that looks for changes lists with its own. So every private repository that the giver could not see counted as new, was fetched everywhere, and was never evicted.

The order now records the earliest time of creation that it takes, less an hour for clocks. A repository from before that time is left alone while the hub's list calls it private. One that is made public is still taken, because that is how most releases appear. Having the looking machine make the first list lost: `keep` could not then confirm the order while that machine is off. A mirror whose list does not say what is private behaves as before, and so do orders that already stand.

`TestAnOrderForAnOrganisationLeavesOldRepositoriesThatItsGiverCouldNotSee` shows it.
