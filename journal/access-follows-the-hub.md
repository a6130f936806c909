# Access follows the hub

2027-01-05

## The problem

Only a pull by name asked the hub. A pull by identifier and the webseed trusted the catalog, which remembered for ever
that a token had once been accepted, or that a repository had once been public. The endpoint trusted a public commit
for ten minutes. And when the hub said that a repository did not exist, a remembered public listing was delivered
anyway, on the theory that it had been deleted. The hub says the same of one that has turned private. A black-box test
showed all of these: 70 s after access had ended, a revoked token and an anonymous caller still got the weights.

The invariant that was missing: a caller gets a file only while the hub has lately let that caller read its commit.

## Options

These were compared by argument; only the last was built.

1. **Expire what the catalog remembers.** Then an outage of over a minute stops every pull, which the catalog exists
   to prevent.
2. **Spread refusals, and let each door consult them.** Someone has to be refused first. The holder of a revoked token
   simply stops asking by name.
3. **Memory says only which commit to ask about.** An identifier is turned into a repository and a commit, and that
   goes through the same shared lookup as a name, with the caller's token. Outages and crowds are then handled by code
   that exists already.

The third is `Node.Resolve`. A file that leaves its folder, and private files that are added by hand, used to lose their
repository, so listings now carry it in `requires`.

## What had to be added

- **A fetch can outlast its permission.** A signed link is good for an hour, and a local caller can wait as long as it
  likes between its lookup and its choice of files. `Fetch` therefore asks again every 30 s. It does so in the
  background: waiting would stop deliveries for the 3 to 6 s that it takes to find a hub failing, every 30 s of an outage.
- **An outage must not undo a refusal.** A caller can even cause one for itself, by using up its quota of requests. So
  option 2 is used as well, but only to decide what memory may offer. The report of a refusal and the search for a pin
  are one message, since both have to reach every node.
- **Refusals are kept apart from listings.** Marking the listing as private would have been less code, but then an
  operator who reads the error and pins the release would be pinning a private one, to no effect.
- **One content can be in two repositories.** The first node to answer decides which is tried, so after a refusal the
  nodes pass that one over for ten seconds, and the pull asks again.

## The price

A pull by identifier now costs one shared lookup, and with the hub down it waits the same 3 to 6 s as a pull by name.
A long pull costs a lookup every 30 s, which the site shares for up to 5 s: so between one and a few requests in 30 s
for a crowd that began together, and about one in 5 s for a crowd that is spread out. A public release that is deleted
is no longer served unless it is pinned.

## A node that was away for a refusal

Only the nodes that had a listing saved a refusal of it. So a holder that was down at the time offered the listing again
in a later outage. So did one that knew the repository by another spelling, and a deleted revision came back likewise.
These cures were compared by reasoning, and the last was built.

- **Tell a node when it rejoins.** The coordinator would have to keep the refusals, through its own restarts and across sites.
- **Let any node's refusal veto, until it hears of a permission.** That needs no clock. But people poll for a release before
  it is public, and one node in 900 that missed the permission would then stop every pull during an outage.
- **Every node saves each refusal with its time, and the latest word wins.** A wrong clock can only bring back the old
  behaviour or make a pull wait for the hub. The price is a bounded ledger on every node, with a write for each new refusal.

An owner's lookup that shows a repository to be private counts as a refusal of anonymous callers, which costs nothing more.
