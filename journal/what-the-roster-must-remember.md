# What the roster must remember

2027-01-08

## The problem

The saved roster once decided who votes on published names, so it tried to know everything: whether a disk was a copy, whether a machine had said goodbye, which edition it had left with.
That took inode numbers, times of birth, seven flags for each departed machine, and four known issues. Names now have voters of their own. Only the origin bound and the denial of identifiers
still use the roster, so each part was tried without.

## Each part, switched off

The same schedules ran on each build: 5,000 general ones with `--operator --give-up-after 25s`, 3,000 with `--amnesia`, and 600 seeds of each of the three random tests in `membership/random_test.go`.
Those strike a small site in bursts, and ask that no two sides have a quorum and that the site is not left without one.

| Without | Bound broken, of 8,000 | Two quorums, of 1,800 | No majority, of 1,800 | Verdict |
|---|---|---|---|---|
| Nothing | 0 | 0 | 0 | |
| Unconfirmed changes | 1 | 7 | 0 | Kept |
| Editions: two rosters are united, votes and all | 0 | 7 | 31 | Kept |
| The handing over of a vote in a goodbye | 0 | 0 | 128 | Kept |

The guess was that editions and goodbyes could go once a minority goes on by itself. The simulation alone would have agreed. But without them an ordinary restart or scale-down would wait for `--give-up-after`, and
one to under a third for the operator. The random tests run with those rules off, so they count such waits, and do not say how long they are.

## What went

Disk identity. A departed machine matters only for what it kept, so each member reports a digest of that, and the roster has it. A disk that returns at any address takes a machine's place if its digest is the same. An older
image has another digest, and a true clone really does keep the same. One pin on every machine makes them all alike, so a new coordinator forgets the departed without knowing their files.

With it went the marks of a copied file, `Move`, the goodbye that retires a machine, the editions that were made for additions, and the list of all absent machines: about 600 lines, tests included.

The file keeps its format of checked lines. A damaged line costs one member, and it can be replaced on a full disk; the common record type does neither.

## A silent member, and "no node knows"

Waiting for every silent member delays a mistyped identifier by a minute after each loss, which in a spot fleet is always. Going by each one's last report was built first, and was wrong: an independent check cut a machine off, added a file there,
and got exit 3 elsewhere six seconds later. No rule at the coordinator can see that. So `add` now waits until a majority's coordinator has heard of it, or until its machine has been out of touch for `--dead-after`, and is dead to its site.

That was wrong too. A coordinator added a file, heard of it itself, and was cut off 13 ms later. Its successor had the old digest, forgot the machine, and denied the identifier.
So the checkpoint is now answered only once a majority has reported a roster with the new digest. The first four in line must be among them, since a successor starts from its own roster,
and in a pair the coordinator is a majority by itself. A member's place in the changelog is compared, and not the latest stamp, which a site that keeps changing might never reach. A roster that is still being
saved counts, or full disks would stop every `add`. The coordinator keeps no waiting request: it drops an early one, and the member asks again after 250 ms.

What is left: a power cut of the whole site before those rosters are saved, after which the adder never returns. And an addition on a machine that has been cut off for longer than that is unknown to the others until it is back.

## An addition behind a long cut

At first `add` exited 0 once its machine was dead to its site. The rest then said that nobody knew the identifier, in two of nine recorded runs. Now it exits 5 there, and keeps the files. Waiting for good would be as safe, but the
operator would learn less. A side that has gone on by itself is a full site, and still confirms additions: otherwise nothing could be added after a mass loss.

## Two sides that have both gone on

Each then confirmed additions, and denied the other's. The plain cure is to deny nothing while any machine has died without a goodbye. But in a fleet whose machines come and go, that is always, and a mistyped identifier
would never exit 3 again. Only a side that goes on can confirm an addition. So the roster now remembers the machines that were missing *together*, if they were a third of the site, most of its seeds or most of its machines.
An unknown identifier then exits 5 at once, until they are back or given up. Machines that refuse connections count too, since a firewall does the same.

The site is measured as it was when they fell silent, or their replacements would dilute them. They have their own 2,048 places in the list: at first they could crowd out machines with files of their own, as a review found.

What is left: fewer machines can go on with enough newcomers, or by a `give-up` on their side, and the majority cannot see either.
