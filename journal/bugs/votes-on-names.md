# Votes on names

Found by: the independent review of 068da50.

2027-01-05

Machines with old or empty disks gave an old or unpublished tag as the latest with no warning, denied a tag, and bound a taken tag again,
which then failed for good. So did a machine that had been cut off for longer than `--split-wait`. The registrar counted every member
that answered, over a roster that a minority could shrink. A majority knows of every change only if its members have forgotten nothing.

| Option | Verdict |
|---|---|
| Mark a disk once it has caught up | A disk from a backup has the mark too. |
| A flag in memory, and the roster as it is | Two machines of three, one wiped, give the third up for dead, and are then "the whole site". |
| **A list of the runs that have caught up, changed only when the old list has been heard** | Chosen. |

[The protocol](../../docs/reference/names.md) has the rules. A first start, a power cut, a replaced disk and a clean
shutdown all recover by themselves. A site whose knowing majority is gone waits for `kettle give-up`.

A voter whose daemon has ended is dropped at once, and not when the roster drops it. Before that, one lost machine and one restart in a site
of four could stop publishing, which `TestAPublishOutlastsFaultsWhileTheCopyIsMade` showed now and then.

What it costs:

- After a crash of most of a site, `publish` waits and pulls warn until every machine is back. If one never returns, that takes
  `kettle give-up`. The first version went on once the missing disks were no majority. One disk from a backup then hid a tag while the only
  other machine that knew it was down for 16 s, and nothing tells that from a power cut.
- A site most of whose members let no connection in cannot publish. `status` names one of them.
- A site of one machine answers for names only with `--bootstrap-expect 1`, or once another site has been heard.
- A daemon with a namespace stops up to 2 s later, if no member answers it.
- Each restart sends the list to every member, about 25 bytes for each machine, and each saves it in the new file `names/votes`.

## If the roster has two majorities

The electorate is a second guard. A run that has restarted has no vote, and a machine that joins after a cut is not admitted. So neither a lost answer to a goodbye nor late joiners let both sides
publish (`internal/node/names/quorums_test.go`). But it changes in one step. When a test gave both sides a majority of the roster with no restart, and cut them just as the registrar changed the electorate, both published.
Names thus rely on the roster there. A change in two steps would about triple what each restart sends, and was not made.

## Wiped machines that reach nobody else

Two of them started an electorate, denied every tag and bound taken ones. They see exactly what they would at a first start, but that does not
oblige them to say "no". Unless another site answers, or `--bootstrap-expect` is at least the number of seeds:

- An empty table denies nothing. The cost is exit 5, and not 3, for an unknown name until the site's first publish.
- The first electorate waits for most seeds, and for any that is silent. The cost is one `kettle give-up` for a site that first publishes while a seed's machine is off.
  The first version also waited for a seed that refused connections, and after an upgrade, which stopped sites that had worked.

`TestTwoWipedMachinesThatReachNobodyElseHideNoTag` and `TestTwoWipedSeedsOfThreeBindNoTagUntilTheOperatorGivesUp` show those.

What remains has no fix, and is a known issue. If the wiped machines include most seeds, the rest refuse, and they are asked to publish, their settings, disks and
messages are those of a new site at its first publish, which must succeed. Only the operator's `--bootstrap-expect` tells the two apart.

The tests are in `internal/node/names/votes_test.go`, such as `TestMachinesWithOldDisksDoNotSpeakForTheSite`,
`TestAnEmptyDiskMakesNoMajorityUntilTheOperatorGivesUp` and `TestASiteRecoversByItself`.
