# Restored disks, and the wrong answers that are left

2027-01-08

[A register of disks](a-register-of-disks.md) has since replaced the count of machines and the rule for seeds, and cured most of what is left open here.

## The problem

[The move to Raft](names-on-raft.md) dropped the recognition of copied folders, since a minority of old disks can no longer do harm. But clean stops shrink the voters to one or two,
and a backup of those is a majority. A comparison of the deleted tests found two cases that had passed at 1e4ae05 and now failed. One gave an old "latest" with no warning.
The recorded check also saw a site deny a tag that wiped seeds had confirmed behind a cut. And an addition was denied after a power cut that came just after it.

For each, the question was what the machines that answer can observe.

## What was kept

| What can be observed | The rule | What it cures by itself |
|---|---|---|
| A file's inode and time of birth | A copied folder counts as a lost disk until it has caught up. A copy of a running voter does not stand in for it at another address. | Clones of most voters, and backups that name a missing seed or keeper |
| The site has had more lasting machines | If most voters' disks are lost and nobody was running, wait for as many. Drained machines do not count. | A wiped last voter, when the machine that knows more had left with nothing. With the first rule, both lost cases. |
| Most seeds have vanished | "No" is temporary in every site, and "latest" says that it may be old. Publishing goes on. | The denial in the recorded check |
| The roster is not on most disks yet | `add` waits for that, for 5 s at most | The power cut after `add` |

The mark is an empty file that is named after its own inode, and renamed at each write of the table. So `cp -a backup/. data/` is noticed too, although it keeps the inode of every file that exists.
A mark inside the table would have missed that, and also a backup from before the first name.

A small `add` takes longer. Medians of 30, one run each on a busy machine: 37 ms before and 79 after with 3 machines, and 118 and 172 with 70.

## What lost

Each was committed, run against the in-process tests of names or of membership, and reverted. In the first five, two histories give the running machines the same disks and the same messages,
and one of them must go on without an operator.

| Wrong answer or wait | Its twin | The option | What it broke |
|---|---|---|---|
| Snapshots of every voter's filesystem | A site that has shrunk, and then lost power | Treat every disk as a copy, 85cd503b | It cures the case. 7 other tests fail, clean restarts among them. |
| The only voter is wiped, and nobody remembers the other keeper | A stopped site of two that gets one new disk | Always wait then, 2624bbf3 | It cures the case, and 3 tests wait for the operator. |
| Wiped seeds bind a taken tag | A new site | Require `--bootstrap-expect` above the seeds, cdd908a1 | No site publishes with the defaults: 24 tests failed before the run broke off. |
| A running majority is given up | A site that has lost one machine | Doubt while any has vanished, a819aa1e | One lost machine takes away every "no". It did not cure the test either, in which that side's membership is never told of the loss. |
| A few machines add behind a cut; or no disk has noted an addition | Machines that kept nothing have died | Remember every silent death, 99d6d1db | It cures both. After any churn, no identifier is ever denied. |
| One of three voters is lost as another restarts | The restarted one is a snapshot, and the third has missed a tag | Four voters in a site of four, and go on if the runs that never stopped are in every majority, aede798f | An even split has no side that publishes. The test of the wait still waited, since it stops all voters but one. |

By counting, four voters would outlast a loss and a restart in all 12 ordered pairs of machines, against 6. But they would outlast none of the 6 double losses, against 3, and need all four
after a power cut. A site of three gains nothing.

## Wrong guesses

- I first raised the doubt for seeds that had said goodbye too, as 1e4ae05 did. A clean shutdown then needed the operator, and a test on real daemons said so.
- The count first included drained machines, and applied to original disks at new addresses. A tester showed that a site which had ever shrunk then stopped after an ordinary move.
- I took an old address that stayed "away" after a move for a stale digest. The disks were matched only when that address died, and a publish had changed them by then. They are now matched at the join.
  That still left 4 of 6 moved sites in doubt, because the last machine to stop no longer said where it came from. With `Join.MovedFrom` it was 0 of 12.
