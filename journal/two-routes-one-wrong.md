# Two routes, one wrong

2027-01-05

## The problem

Two callers on one machine want a file, and one's repository serves wrong bytes. The test of this failed once in CI, with 4.2
copies. It held the origin until both callers had begun, which that time took longer than a lease waits. So both routes brought
pieces. The audit passed over the best route, here the right one, and the wrong one spoiled the whole file and read it twice.

I first suspected that the second caller had waited behind the first one's stalled requests. It does not: with those stalled, its
lookup took 4 to 12 ms, also with 1 s added to each fsync, or 150 ms to each of 20 file system calls. I did not find what took
CI so long. The test had only half a second to spare.

## The choice

Nothing says which route is wrong, but a guess can be cheap. The route that brought most reads only the others' pieces. If it is
right, that is the end. If it is wrong, at most half a copy is lost, and the other route audits the file.

The new test decides by 503s which route brings which of 16 pieces. That showed a second fault: a route whose last request had
failed never got the audit, however long ago that was. Copies, in three runs before and five after:

| The wrong route brings | Before | After |
|---|---|---|
| all | 3.06 | 2.06 |
| the first 12 | 2.19 to 4.31 | 2.31 |
| the last 12 | 4.12 to 4.19 | 2.31 |
| the first one | 1.12 | 1.06 |
| the last one | 1.62 to 4.19 | 1.06 |

By arithmetic, an even split costs 2.5 copies and one batch. Stopping an audit after one pass is simpler, but would cost 3, so I
did not build it. The price is paid for a flipped bit: two right routes may read half a copy in vain, and a route that is still
failing gets one turn at the audit, which it gives back after about 10 s.

If the callers are on different machines, the coordinator cannot tell the routes apart, and the machines audit in turn. With two or four machines that cost
1.9 to 4.9 copies: a wrong route takes two passes to give up. The right callers always got their file. No peer has a right copy
meanwhile, so the origin bound does not apply, and it was left so.

## Why one more copy is not enough

A flipped bit costs at most one more copy, but a repository that is always wrong costs more, and no rule can prevent that. Until its bytes have been read a
second time they look like a flip, which has to be repaired. If it is pulled first, that is two copies, and the sound repository must then send the third.
Each further wrong repository adds its own. `TestARepositoryThatServesWrongBytesCostsOneMoreCopyAtMost` shows 3.06. What lies above three could be saved if
the coordinator knew the routes, which has not been tried.
