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

## Does it find planted bugs?

Someone who had not seen the generator planted two sets of ten, outside the core. The goal was eight. The ten binaries of a set
shared 24 overloaded cores, so each got few trials.

| Set | Search of each binary | Found blind | Found after closing gaps |
|---|---|---:|---:|
| a | 6 minutes, at most 60 trials | 4 | 10 |
| b | 10 minutes, at most 125 trials | 5 | 6 |

Set a showed that cheap calls were too rare, and that no step followed from the last. So there are *sessions*, in which one user waits
for each step, and *doors*, in which every token tries every way in; and machines retire.

In set b it missed a refusal undone by an outage, a private `--copy` that all could read, the latest tag after an unpublish, a
`--prune` that took too much, and one endpoint client cancelling another's fetch. The model had excused the middle three. All five
now have a rule or a step, but only the prune has been seen to be caught: three others got about 30 more trials each, and the first none.

## What it found in Kettle

About 1,950 trials ran on binaries with no planted bug, in under ten core-hours. That is less than a third of the hour on 32 cores
that we wanted. The last search, of 666 trials, had one failure, which was the model's. These came from all the searches together:

- A URL that changed during a pull cost 1.58 copies of its new version. Ranges now carry `If-Match`.
- Publishing again hung if both keepers had damaged their list of files. Fixed.
- A site fetched a small file twice while it was also importing it. Fixed: the origin races an import only while there is slack.
- After three coordinators are killed in a row, a pull can wait for `--dead-after` although nobody is silent. This is open.

## Wrong guesses

- The first generator found only the late joiner. Its pulls took a tenth of a second and its steps seldom met. Rounds now share a target,
  machines and fresh content, and between them the fleet loses machines or restarts. I added that knowing which bugs had been missed.
- Trials do not only wait. A hundred at once, a tenth of whose releases had 500 files, took the load to 650 on ten cores, and
  healthy pulls were late. The lab now records its own overload as a fault, and starts no trial meanwhile.
- I took files that stayed "in use" for a race in the swarm, and patched it. The patch changed nothing: the test had not ended every hold.
- Most failures were the model's. It did not know that helpers hold pieces, that proofs cost origin bytes, that a cut outlasts its
  fault, or that a server may answer a range with the whole file.
- `--background` is not drawn, for fear that such a daemon starves unnoticed. The failure that suggested it had another cause.
- A site seemed to pass the origin bound, because the hub charged it for a lender that had followed its signed link.

`TestEveryAnswerInAHistoryOfFaults` stays. CI replays eight short seeds after the other tests, and does not search: at about
one failure in a few hundred trials, a search would fail changes that are not to blame.
