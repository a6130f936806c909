# A register of disks, and a founding by the operator

2027-01-09

The eighth that could stay off [has since gone](bugs/three-snapshots-of-twelve-hid-a-tag.md). [A later entry](wrong-answers-that-no-rule-can-mend.md) has the proofs for what stays open.

## The problem

A site took itself to be whoever was present. A goodbye, a wipe or an upgrade erased a machine whose disk still mattered, and the rest denied a confirmed tag or bound it again.
[The last attempt](restored-disks.md) had cures for most of that, and dropped them because each made some healthy site wait for its operator. That was the wrong way round: where two histories look
the same, Kettle now does what is safe in both.

## What was built

- **`kettle init`.** Empty disks cannot tell a new site from a wiped one, so the operator says which it is. Orders need no founding, so a site still starts voters by itself. Their epoch is marked as unfounded,
  ranks below every founded one, and does not answer for names.
- **The register** of lasting disks, which only `drain`, `give-up` and a new disk at the same address shorten. Voters that have restarted hear it before they go on. Spot machines neither vote nor keep while it has another.
- **Two voters at least**, while the register has two disks.

The doubts from `--bootstrap-expect`, from missing seeds and from copied folders before a first epoch have gone.

## The options

| Question | Rejected | Why |
|---|---|---|
| Where does "founded" live? | A record of the table | Records merge. One machine of the real site that met the wiped ones would found them. |
| | A new field of the epoch | 0.2.0 drops it when it passes an epoch on, and one Raft group would then have two names. So it is the lowest bit of the founder's run, which 0.2.0 always sets. |
| Where does the register live? | In the position | 0.2.0 would drop it too, and every ping and write would carry it. Records that it does not know, it keeps and passes on. |
| | In the roster | That knows addresses and not disks, and a third of a site may rewrite it. |
| How much of it is enough? | A majority | Five restored voters and one machine that was off are a majority of eleven. |
| | All | Any power cut of a large site would need the operator. |
| How large is it? | Every lasting machine | Each join would be a synced write on every machine. It has the first 64, and all voters. |
| How few voters? | Never fewer than before | After the loss of one machine of three, every restart of another would need the operator. And a site of five could not be stopped down to two, although a release has only two copies anyway. |

So an eighth of the register may stay off, and only if every other disk was following the voters to its last moment. To mislead that, all the voters must be rolled back unnoticed, and every other
machine that starts must have been rolled back too, or have crashed or been cut off before the change. A change is also lost if every disk that had it is rolled back, which no rule can notice.
One recorded run did that: five voters of seven were rolled back, and the other two had been killed half a second before the publish ended.

## What it costs

- A new site needs `kettle init`, and so does a site that only pulls another's names, or that one can deny no tag.
- After a clean stop of a whole site, or a power cut of one under eight machines, names and orders wait for every lasting machine that was neither drained nor given up.
- A site that is stopped down to one machine changes no name or order, and says that "latest" may be old.
- Every machine writes its table once more at each start and stop.

Stored and known releases pull throughout, and each wait names the machines and the command.

## What stays open

- **A running majority that is given up.** No message reaches it, so it sees only that it has lost some machines. It now doubts "no" and "latest" if a third of the site has vanished, and at least two, since it takes two to publish.
  That cures the old answers of three against two. One machine with newcomers looks like the loss of one machine, which must need no operator. To stop it binding tags as well would stop every majority in every split.
- **One of three voters is lost as another restarts.** The two may have committed a tag that the third missed, and the restarted one may be a snapshot. Making each change wait for all three does not help, since two may still
  drop the third. So the wait is the safe answer.
- **Orders on wiped seeds.** They could wait for `kettle init` too, but then so would every site that only follows a hub.
- **A publisher of a thousand that stayed out of touch** for four minutes [on busy cores](names-on-raft.md) was not tried again, for lack of a quiet machine.

## Wrong guesses

- `give-up` and `init` first did nothing when they were run on the leader, which answered its own request without the coordinator. A simulated `init` that never ended showed it.
- I first counted a disk as a witness if its position had the latest voters. But a follower takes the coordinator's position while both wait, so every disk qualified.
