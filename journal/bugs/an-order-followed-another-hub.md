# An order followed another machine's hub

Found by: two independent tests, of the core and of the operator's tools.

2027-01-10

**How it showed.** One selected machine used a mirror that lagged, under another hub name. Every machine then kept the mirror's commit, and delivered it as `main` in an outage. A `prefetch --all` from a site with such a mirror did the same.

**The cause.** Any selected machine could be the one that asks the origin for its site. Neither the record of what it saw nor a prefetch named the hub, and each machine remembered the commit under the branch.

**The fix.** The machine that asks has the site's most common hub name, unless the order selects no such machine. The record and the prefetch name the hub, and a machine with another name remembers the listing only under its commit.
A record for each hub name would let the odd machine follow its own mirror. But the last release keys those records by site, and would merge them.

**The tests.** `TestAMachineWithAnotherHubLooksOnlyForOrdersThatSelectNoOther` and `TestAnotherHubsCommitIsNotRememberedUnderTheBranch`.
