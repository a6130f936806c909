# Copies that cannot be saved

Found by: the independent review of 068da50, and later attacks on its fixes.

Each has a test in `lab/sim/breaches_test.go` that is expected to fail.

## No fix is possible

**A holder that is cut off from the majority.** To the majority, a machine that drops every packet is the same as one without power, and one
that refuses connections the same as one whose daemon has ended: the packets are identical. A site that waited for the first would wait for
ever for the second. A witness does not help, since it is on one side or the other. Using the hub or another site as a go-between would tell
them apart only while the cut spares that path, and not for the holder whose cable is out.

**A paused holder of a file with no slack.** Any piece of such a file is over 0.3 of it, or nearly. So the site either waits for the holder, which
is the tail that it must not have, or passes the bound. It waits `--dead-after`, and then spends under 1.75 MiB.

**A wiped seed that nobody reaches.** It has [exactly what a first start has](../a-seed-with-an-empty-disk.md), so it must act as a first start
does, unless `--bootstrap-expect` tells it more. For the same reason a wiped member cannot know that it had given up its vote, and can form a
majority with a member whose disk is as old.

**A paused daemon whose queue of connections is full, once the probe that it held is lost.** Its machine drops new connections as one without power
does. That test is in `membership`; see [probes that filled a queue](probes-that-filled-a-queue.md).

## Open

**A loan whose fetchers lose their disks.** The recorded check found it, at 1.64 copies. A loan is recorded only on its fetcher's disk and in the coordinator's memory. The cure would be
to give it to the replicas, as the slack is. That has not been tried.

**A goodbye whose answer is lost.** The simulation found it, once in 5,500 pairs of faults. The coordinator hears a goodbye over a cut that passes only that way, and takes the vote. The leaver hears no answer and keeps
it, so after a restart it can complete a majority on the other side. A cure would have the leaver save, before it speaks, that its vote is in doubt, and say so when it joins. That has not been tried.

**Every record of the slack is lost.** That now takes [the loss of four disks at once](the-slack-spent-twice.md), and the coordinator's restart.

**A holder that is paused just before the coordinator and all its replicas end.** They [save what a paused member holds](a-paused-holder-that-was-forgotten.md),
but it takes two seconds to find that it is paused.

A schedule in which four of six ports crawl once cost 1.302 copies. It no longer does, nor do 400 variations of it, though nothing was aimed at it.
`TestASiteKeepsTheBoundWhileFourOfItsSixPortsCrawl` keeps watch on it.
