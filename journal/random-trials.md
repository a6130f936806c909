# Random trials of real daemons

2027-01-05

## The problem

The simulation runs only the core, but most defects that lost data or gave wrong answers were in the code around it. That code
had only the examples that its authors thought of.

## The design

A trial is a fleet and a flat list of steps, and any list is valid, so shrinking can drop any step. It reuses the lab's hub, network,
injector and checker. A second judge, the model, reads only what was done and what callers got. Other designs were not built.

Each trial draws from a few of the verbs, faults and targets. A call may take any time while there is trouble, and its floor and ten
seconds after that. What other callers do is never trouble, which is how one caller's fault failing another shows.

## Does it find old bugs?

Each fix was undone in a scratch copy. Late joiner had a search of its own. The other five were undone in one binary and searched
together for 8.5 minutes, about 460 trials on ten cores. Two findings were then replayed with only their own fix undone, where they
failed again, and with every fix, where they passed.

| Bug | Found after | As |
|---|---:|---|
| A late joiner beside an idle holder | 11 s | origin bytes for a file that a neighbour had |
| The loop's deadlock | 101 s | a late pull of 500 files, whose stacks show the loop posting to itself |
| Root saves over a published release | 211 s | a pull that had a source and timed out; replayed |
| A former keeper forgets the list of files | 367 s | the same; replayed |
| A neighbour's token is revoked | 242 s | a refusal of a caller who may read |
| A seed that has long been off | 205 s | a pull that waited for `--dead-after`; four replays with the fix passed |

The last two were missed at first. Steps drawn independently seldom hit a transfer, so a round now starts one and aims hazards at it.
Each then had a search of its own, 40 trials at a time. A first such search, of six minutes on starved cores, found neither.
The first four have not been searched for again since the generator changed.

## What it excuses

A review found the first excuses far wider than the promises. Any call on a machine with a quota counted as tampering, `rm` and `gc`
excused every file, any failed call was a loss, a repeat under overload excused itself, and the check of a node's link was off.

A second fetch is now excused only by a loss of that file: a removal or an overwrite, a response that was under way when its caller
gave up or its fetcher was cut off, a stall that the daemon logged during an overload, or a loan to a site that then failed. Only a
daemon knows which files it evicts, so the model reads that from the log, and holds each removal to an order or to a want of room.
The check of the link is on, less what a machine keeps or fetches for others.

## Does it find planted bugs?

Someone who had not seen the generator planted three sets of ten, outside the core. The goal was eight.

| Set | Search of each binary | Found blind | Found after closing gaps |
|---|---|---:|---:|
| a | 6 minutes, at most 60 trials, on overloaded cores | 4 | 10 |
| b | 10 minutes, at most 125 trials, on overloaded cores | 5 | 9 |
| c | 10 minutes, at most 210 trials, on 8 cores of its own | 8 | 9 |

Set c is weaker evidence than it looks: four of its eight finds repeat bugs of sets a and b almost line for line, and it had more CPU.

Set a showed that cheap calls were too rare, and that no step followed from the last. So there are *sessions*, in which one user waits
for each step, and *doors*, in which every token tries every way in. Set b showed that a change was seldom followed by a look at its
effect, and that the model granted twelve seconds where the documents grant none. Sessions now look after most changes, and the doors
are tried again after each change of access and during outages. The model also judges holds, pins, keepers, quotas and the cache.

Both misses of set c needed a crash in the middle of a long transfer, and the checker caught each in a trial written by hand. Such
crashes are now aimed, at fetchers and at sole holders. One bug then showed after 102 s. The other, a ban on a holder that is killed in
mid-piece, probably showed three times, but did not on replay, so it is not counted. Nor is set b's restarted node that hides its
files, which the first round had found: its failures in the latest search had other causes.

## What it found in Kettle

About 9,000 trials were started in 84 minutes on 32 cores or more, on binaries with no planted bug. The search was restarted ten times
to take in changes to the model and fixes, which cut some 1,500 of them short. The last 799 had no failure. About 1,950 had run earlier.

Fixed, each with a test:

- An answer that the site reused cancelled a later refusal, so an outage let the refused caller back in.
- A pinned release that the hub had gated could not be pulled in a site that lacked it.
- One flipped bit in the file of pins let a pinned file be evicted. The file now has a checksum.
- A pull of 3,000 files into a full store evicted once for each file, and slowed to two files a second or failed for want of room. Room is
  now made for a window of files, and a file that waited its turn first looks whether it still needs any. Neither change sufficed alone.
- `unhold` failed on a full disk, and `verify` said that files which were removed meanwhile had gone bad.
- A pull of a URL did not say that it was waiting for its site.
- After an outage, a helper's refusal counted as a failure of the hub, so memory served a token that had been revoked.
- A pull by identifier was told that no node knew it, when another site's search had been partial.
- A flipped bit in the roster made pulls wait for `--dead-after`.
- A URL that changed during a pull cost 1.58 copies of its new version. Publishing again hung if both keepers had damaged their list of
  files. A site fetched a small file twice while it was also importing it.

Open:

- A node whose link crawls can be given every lease of a file at once. That cost 1.37 copies in one run, and a wait of 20 s in another.
- A pull checks the file that it copies only by size and modification time. One got wrong bytes when root wrote through a link during
  the pull, and put the time back. The owner of an added original could probably do the same.
- After three coordinators are killed in a row, a pull could wait for `--dead-after` although nobody was silent. It was not replayed.

## Wrong guesses

- The first generator found only the late joiner. Its pulls took a tenth of a second and its steps seldom met. Rounds now share a target,
  machines and fresh content, and between them the fleet loses machines or restarts. I added that knowing which bugs had been missed.
- Trials do not only wait. A hundred at once, a tenth of whose releases had 500 files, took the load to 650 on ten cores, and
  healthy pulls were late. The lab now records its own overload as a fault, and starts no trial meanwhile.
- I took files that stayed "in use" for a race in the swarm, and patched it. The patch changed nothing: the test had not ended every hold.
- Most failures were the model's. It did not know that helpers hold pieces, that proofs cost origin bytes, that a cut outlasts its
  fault, or that a server may answer a range with the whole file.
- A check of `--upload-rate` from the daemons' counters gave only false alarms, because they are read too seldom. It was removed.
- `--background` is not drawn, for fear that such a daemon starves unnoticed. The failure that suggested it had another cause.
- A site seemed to pass the origin bound, because the hub charged it for a lender that had followed its signed link.

`TestEveryAnswerInAHistoryOfFaults` stays. CI replays eight short seeds after the other tests, and does not search: at about
one failure in a few hundred trials, a search would fail changes that are not to blame.
