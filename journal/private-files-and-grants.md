# Private files without samples, and access that expires

8 January 2027

## The problem

Fourteen known issues had two causes. Five came from sharing a private file with any repository that served a sample of it: a server that had
29 thirtieths of a file could get the rest, and a test did so with one byte wrong. Nine came from working out, in an outage, what the hub would
have said: across renames, S3 prefixes and mirrors without `_id`. That took ten expiring tables, eight kinds of query that travelled as fake git
revisions, and pins and additions that were stored as fake refusals. Revoked access still lasted for the whole outage.

The rule is now that private bytes serve another repository only for a caller who may read the first. Otherwise the site fetches them once
from that repository. A yes lasts for `--access-grace`, under one name.

## How the second copy is fetched

Only the last of these was built. The others were rejected on reading the code, and have no numbers.

| Option | For | Against |
|---|---|---|
| Put the owner into the source key, so that each private repository has a swarm of its own | No marks at all. Leases, helpers and the budget work unchanged. | A public file in a private repository, a repository that is closed later, and a caller who reads both would each need another key for one entry. Every stored file, pin and hold would be renamed. |
| Fetch it through the swarm under a second key, and compare the digests | No turns to take | Twice the disk and the site's traffic on every machine, for bytes that all have |
| One member reads the origin and compares piece hashes with its own copy | Keeps nothing, and resumes. `add --url` needed the same, and lost its own copy of it. | One stream for each file, outside the leases |

Measured in the tests: four machines that pull a mirror of a private 4 MiB file at once cost exactly 4 MiB more. Before, that was a twentieth.
A fifth costs nothing, after a restart of all and with the hub down. A caller who may read both repositories costs nothing.

**A turn reads an eighth of the file.** At first it lasted until the file was read, or until the coordinator had heard nothing for five seconds. The recorded check then cut the reader off for six: it read on alone, the next machine
read everything too, and the repository cost 2.00 copies. Keeping the turn until the reader is dead would also cure that, but makes every silent loss a wait of `--dead-after`. Short turns cost seven more requests a file, and at most an eighth for each cut.

## What each part is for

- **Pieces say which origin served them.** Marks only grow, and are set when a pull begins. So a stranger who merely lists a digest leaves a
  mark on the owner's file. Without this the owner would pay two copies, and with it pays one (`TestWhatARepositoryHasServedIsNotAskedOfItAgain`).
  The other cure was to mark a file only as a lease begins, which costs three syncs for each small file.
- **No comparison stops at the first difference, and a retry reads everything.** Otherwise the ranges that a server is asked for would tell
  it which of its guesses were right. A flipped bit therefore costs a whole copy.
- **A public repository never borrows.** Its delivery and its hold are readable by every user. A thief would only have to get a reader of the
  private one to pull the bait.
- **With no `_id`, each commit is an owner.** A new commit then borrows from the last, which the hub must still serve to the caller. That replaced the
  search for a repository's lineage by the general rule. It costs deltas between private commits on such a mirror.
- **Refusals are still remembered.** Deleting the grant on the nodes that hear would have been enough for the rule. But a machine that was off for a
  minute would then let a revoked token in for a day. So a refusal is kept with its time, and replies carry ages, which compares no clocks.

## What was given up

On a mirror with no `_id`, each token used to be shown each large file once, by a `HEAD`. That stopped a private copy of a deleted repository's history,
unless the mirror answered from its pointers. It is gone, and the limit is stated.

A file that two strangers' repositories fetch at the same moment comes partly from each, and each then serves the rest: two copies in all. Which
origin served a piece is kept only while the file is open, so a machine that restarts in between reads the whole file again.

## Wrong guesses

- A root in a listing was to remain the sign that a file belongs to it. But a borrowed file needs its root too, or the release has no identifier.
- A new file's mark needed no sync, since a lost one only made the file private. That cost a sample then, and would cost a copy now.
- The coordinator's own table of recent grants looked redundant, and was. But the same function also ended the reuse of answers to an invalid token, on a
  path that no unit test took. A black-box check found that.
- A search for a file's owners that timed out was taken to have found none. A recorded run under heavy load showed 1.68 copies of a file within one
  repository. Silence is now asked again before a copy is spent.
- Four owners for a file looked like plenty, and fit in the name of its mark. With no `_id`, a repository that was pushed to during a slow download had
  more, and each commit then read the file again: 3.73 copies in a recorded run. A file now has up to 64, its mark counts those that it cannot name, and pieces
  that came under any commit which the caller can still read count as served.
- A comparison's progress could stay with the coordinator. Killing the coordinator halfway then cost 1.64 copies; it now costs 1.00.
- Asking again after silence was to end second copies with no `_id`. Recorded runs with faults still showed 1.30 to 1.92 copies in 2 of 7. An owner is a
  hash, and only a machine that listed the commit can turn it into a question for the hub. In the 1.92 run that machine was down when the search began; in
  another, the copy began 7.8 s after the seal, which is three searches with no full answer. More searches would only move the limit, and hold up every
  file that really is foreign while any machine is silent. Two cures, neither tried: pieces carry the commit beside its hash, or the asker hashes the
  commits in the hub's history of its own repository. A third needed no message: every member is already told of each commit that the site looks up, and now remembers the last 4,096.
  That leaves the case in which all who heard have restarted.
- A listing from the resolver, made while the API answers 429, has no `_id`, and was first treated like one from a hub that gives none. A review showed
  that the heir of a name then got the old repository's files. Such a listing now belongs to its credential, which costs a copy for each token. The same token may borrow from it later. Making the file the repository's would
  let an heir have it by luring that token into a pull.
