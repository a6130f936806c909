# Published names and their two copies

A checkpoint made in-house has no origin, so the fleet has to be both its hub and its only storage. That raised four
questions: where names are kept, who decides a tag, who notices a lost copy, and when `publish` may exit.

## Where names are kept

The first plan was that only holders keep a binding, and that a pull finds it by asking, as it finds an identifier. I dropped
that before building it, for three reasons. A tag must stay bound after `unpublish`, when it has no holders. "Latest" needs
everyone's answer and not the first, so each lookup would wait for every silent member. And a tag whose two keepers are lost
would vanish, so that "latest" would go back a step without a word.

So every node has every binding, in a table that only grows and can be merged in any order. A binding is a few hundred
bytes. File lists, which can be megabytes, stay with the machines that have the files, and are found by asking. The price is that
each publish reaches every node, and that the table never shrinks.

The calls have links of their own, and the coordinator's code knows nothing of them. Putting them on the members' sessions
would have saved a link for each member, but names would then stop under a coordinator of an older release. Now the *registrar*
is simply the first member in line that answers. With two old nodes, one of them coordinating, three new ones published and
pulled 1 GiB.

A registrar at first answered from its table alone, since members tell it their news. A coordinator that was paused through a
publish then woke and said that the new tag did not exist, four times in four. Asking only the next few members in line would
be cheaper, but they can be cut off with it. So it now needs a majority's answers from the last 250 ms, which requests share.

## Who decides a tag

Merging alone would turn every race between two sites into a permanent conflict. A majority of sites would prevent conflicts,
but would stop a cut-off site from saving its checkpoints. Instead the first site by name that answers does a
compare-and-set. Races then have one winner, and only a real split can bind a tag twice.

## Who notices a lost copy

Two keepers watching each other is the smaller design, but when both are lost nobody acts, even though fifty machines may have
pulled the release. The registrar polls everyone anyway, so it counts the copies, and can make a keeper of any machine that has
the files.

It acts after `--restart-grace` and not `--dead-after`, since a needless copy costs only bandwidth and a late one can cost the
data. That needs trimming, which is the one step that can destroy a copy. Two registrars with different views could each trim a
different keeper, so the keeper checks for itself: it asks two others, and both must come before it in a fixed order.

## When `publish` may exit

The second copy is made first, and the tag is bound afterwards. In the other order, a publisher that died in between would leave
"latest" naming files that nobody has, under a tag that can never be reused.

## When `unpublish` may exit

At first it waited for its own disk only, and the others saved a moment later. If all crashed in that moment, a majority
without the unpublisher served the tag again. A second disk, as for a publish, would not cure that, since a lookup
trusts any majority. Saving before every answer would make lookups wait for disks. So only a sync with *spread* saves,
and `unpublish` repeats it until a majority of its site has. I built only this one. The price is that a minority cannot
confirm an unpublish.

## Storing files one at a time

With 250 ms added to each fsync, publishing four small files takes 10.0 s, and 5.4 s if they are stored side by side.
But a copy does not reserve its room. On a disk that was full of evictable files, four at once failed with "no space"
three times in three, and one at a time never did. So they stay in turn.

## Measurements

All are on loopback, on a machine that was busy with other work.

| What | Result |
|---|---|
| Publishing 1 GiB, against `kettle add` | 2.7 s, against 1.7 s |
| Publishing 1 MiB among 61 nodes, mean of 40 | 50 ms |
| 60 nodes pull the latest tag at once | all done in 0.26 s |
| The coordinator of 60 idle nodes, without and with a namespace | 3.4% and 4.2% of a core; 23.7 and 25.8 MB |
| The publisher of 40 releases is killed | all have a new second keeper after 20 s, of which 10 s is the grace |
| Bytes that cross between sites, for generated weights | 66.6% of the first step, 1.0% of each later one |

`TestClientsUnderFaults` ran for 200 s with six rounds of splits, wipes, pauses and kills. Of 1,761 recorded calls, 505 were
publishes that exited with 0, and none of those was lost. With the arbitration between sites and the final spread taken out,
the same check fails in its first round.

Nothing larger than 61 nodes or 1 GiB has been run.

## What I got wrong

- Pollers rest for an hour while the fleet has no namespace, and nothing woke them when one appeared. A lone site then never saw
  that its partner had lost its disk. The test with one node in each of two sites found it.
- The service heard of the roster only when the node's next timer changed, up to 100 ms late. In that time a wiped seed that had
  already been rejoined said "nothing is published". It now hears after every batch of events.
- A site without a majority turned "this tag was unpublished" into "try again". Knowing of an unpublish is an answer; only not
  knowing of a tag depends on who was silent.
- At first every node that started asked the whole fleet for its namespaces before it would use the hub. By the timeouts, a
  restarted coordinator with an unreachable remote site would have held up an ordinary pull for 4 s. One node that already knows
  is now enough.
- A pull by identifier searched only the catalogs, through the coordinators. Just after a split healed, their link was not back
  yet, so the very identifier that a conflict's error had shown was "unknown" in about half of the runs of the split test. A
  published identifier is now looked up in the table, and the pull waits for its keepers.
