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
| A neighbour's token is revoked | not found | A trial written by hand fails in 2 s, so the model sees it and the generator is too thin. |
| A seed that has long been off | not found | Eleven trials written by hand did not provoke it either. |

After that the generator got second callers on one machine. Five more minutes, about 270 trials, still missed the last two. It has since got
machines that are off from the start.

## Wrong guesses

- The first generator found only the late joiner. Its pulls took a tenth of a second and its steps seldom met. Rounds now share a target,
  machines and fresh content, and between them the fleet loses machines or restarts. I added that knowing which bugs had been missed.
- Trials do not only wait. A hundred at once, a tenth of whose releases had 500 files, took the load to 650 on ten cores, and
  healthy pulls were late. The lab now records its own overload as a fault, and starts no trial meanwhile.
- I took files that stayed "in use" for a race in the swarm, and patched it. The patch changed nothing: the test had not ended every hold.
- A site seemed to pass the origin bound, because the hub charged it for a lender that had followed its signed link.

`TestEveryAnswerInAHistoryOfFaults` stays. The model has its rules, but few trials last the minute for which access may linger.
