# Keepers report, and the coordinator places copies

## The problem

Under [the first design](published-names.md), a *registrar* in each site polled every member every 2 s. One poll spread the table, counted
votes and asked about copies. When [names moved to Raft](names-on-raft.md), only the last job was left, and it had three faults:

- Its cost followed the site and not the releases: 5,000 polls a second at 10,000 machines. With `--namespace`, 1,000 machines took 47 s to start, against 9 s without.
- Any machine could be a keeper. When 24 spot machines of 60 were taken away, 2 of 40 releases went with them.
- Room was forecast on the second machine before the first one evicted anything, and three known issues were ways for that forecast to be wrong.

## Options

| Option | Verdict |
|---|---|
| The voters' log lists each release's keepers, and their leader places them | It was the plan, and was not built. A lost copy must be replaced while the voters have no majority, which is just when many copies are lost. The list would then be wrong, and a second mechanism would have to know the truth. With that one, the list does nothing. |
| The two keepers watch each other | Not built. When both are lost, nobody makes a keeper of a machine that has pulled the release. |
| **Keepers send heartbeats to the coordinator** | Chosen. It is how a GFS master learns of chunks: the disks are the record, and the index is rebuilt from reports. |

The role goes to the coordinator and not to the voters' leader for three reasons. A site has one even in a minority. It already knows each member's
rack, and which are spot machines. And a new one has every report after one round trip. Two at once do no harm, because the one dangerous order, a trim, is checked by its receiver.

## What follows from not polling

- **Room is not known** for a machine that keeps nothing. So the coordinator prefers the machine that keeps least, and the keeper's own reservation says no. That deleted the forecasts. A failed publish may now cost some cache.
- **Warnings, new namespaces and the search for a last cached copy** rode on the polls. They are now one notice, sent to each member when it changes, at 500 calls a second. I first meant `status` to ask the
  coordinator instead. But a scrape of 10,000 machines every 15 s would be 670 handshakes a second for ever, and a notice costs nothing while all is well.
- **Namespaces stay outside the voters' table**, because every pull from the hub has to know them, and must need no particular machine.

In a simulated site of 20 at rest, the 18 machines that keep nothing sent no message on these links in five minutes (`TestOnlyKeepersCallOrAreCalledInASiteAtRest`). Each would have answered 150 polls.

## What it costs

A coordinator that cannot dial out still places copies for publishers, but cannot order a repair. The registrar borrowed its members' links for that, in about 130 lines, which are gone.

The site also no longer doubts itself when most of its seeds are missing. That guarded against wiped seeds that start a second site, and only where `--bootstrap-expect` was too low to
stop them. Its price was that every site which had lost its seeds gave exit 5 for an unknown tag until an operator came.

## Checking before saying that a copy is safe

A keeper says *whole* from its files' sizes and times, and rot changes neither. `drain` used to pass over a release with two such keepers, although the draining machine might have the last good piece.
It now has both hash any release of which it has a file. That costs two reads of each pulled release, shared by drains that overlap. Keepers also hash each copy weekly, two at a time.

## A bind that outlives its copies

A keeper holds a proposal's files for a minute. A request to bind could wait for longer, in the socket of a paused machine, after its publisher had given up. It then made the latest tag name files
that nobody kept. `TestABindThatOutlivesItsCopiesBindsNothing` showed that on its first run. No publish had exited 0, so nothing confirmed was lost, but every pull of the bare name depended on a cache.

- **A keeper commits a tombstone before it lets go.** That needs no clock. But another site may decide the bind, and the publisher may have found other keepers and succeeded. The tombstone would then unpublish a confirmed release. Not built.
- **Keepers hold proposals for good.** Every killed publisher would leak a release's room on another machine. Not built.
- **The proposal carries its age**, and the leader refuses it after 30 s. Chosen. A refusal carries the leader's time, and the publisher then states the age on that clock, so a wrong clock costs one more round and never a refusal. A delay that
  matches the difference between two clocks within 30 s still gets through.

What remains is a publisher that dies just after the bind, while both keepers restart or stay cut off from the deciding site for a minute. The tag is then repaired from their caches, or else `status` asks for the same files to be published again.

## A wrong guess

I first gave each node two tables: the voters' exact state, and all that the node had ever heard, with a loop to propose the difference. That is commit c2189ac7. The table only grows and any two
copies can be joined, so the leader can decide and the log can carry plain records. One table is then enough, and an upgrade, a rebuild and another site's news are all the same merge.
