# No wrong file from ranges, aborts and resumes

2027-01-04

The hub's clients accept wrong bytes of the right length, and resume with a bare
`Range`. Python gives up after ten silent seconds, so the obvious endpoint streams
pieces as they arrive. But an unsealed piece rests on its fetcher's claim. If the
origin flipped a bit, the site finds out at the seal and repairs itself, and by
then the client has the bad piece on its disk.

## Options for the body

These were settled by argument. A design that can give a wrong file has no numbers
worth having.

**Stream, and hold back the last byte until the seal.** The response can then be
cut when it proves wrong. But the client resumes, gets a good tail, and has a
complete wrong file. We would have to remember every response, and then one
flipped bit makes every client in the site fail or start over. And the client
keeps its partial file: its next try may go to the real hub, out of our reach.

**Send nothing until the seal.** Chosen. Whatever a client keeps is right, wherever
it resumes. The cost is that its copy comes after the download and not during it:
one warm gigabyte went out at 740 MB/s. `kettle pull` pays nothing.

That left the ten seconds. Sending the status early and dribbling something
harmless, such as chunk extensions, gives up `Content-Length` and any later error
code. So the response stays wholly unsent. Python gets `100 Continue` every three
seconds, which both of its HTTP stacks skip. Node's fetch treats an unrequested
100 as an error, but waits five minutes; so after four, everyone is redirected to
the same file, which restarts their clocks.

With 66 MB behind a link of 200 KB/s, and every time-out at its default:

| Client | Result |
|---|---|
| Python requests, given no heartbeat | times out after 10.0 s |
| `huggingface_hub` 0.36.2 | right file after 331 s |
| `huggingface_hub` 1.28.0 | right file after 331 s |
| `@huggingface/hub` 2.17.11 | right file after 331 s |

## Headers

This exception was [withdrawn](bugs/a-header-from-a-stranger.md).

vLLM reads the first 100 kB of every shard before it downloads any, and the npm
client opens each file with `bytes=0-0`. Waiting for seals would turn a look at a
model into its download. Asking the origin directly would be one resolve for each
shard on each machine, outside any lease. So the node wants the file in the usual
way, asks its neighbours for the first piece first, answers from that, and lets go.

Eight cold shards of 1 GB behind 100 MB/s: read one after another, each header took
0.2 to 1.0 s; all at once, the last took 4.6 s. Both times the hub had sent about
470 MB of the 8 GB, which the node keeps. A wish for a single piece would do
better, and the lease table has no such thing. From a peer that held the shards, a
header took 0.06 to 0.10 s.

Those bytes are unproven, and could be stitched to a sealed remainder. What saves
us is that every complete file has a last byte. Before a header leaves, the hash of
its piece goes to disk. A range that ends the file is served only if every header
ever handed out had the hash that was sealed. Otherwise a resume gets the whole
file, and another range an error. The rule is symmetric, since a client can take the
tail first and the file be evicted in between.

## Two more ways, which were not in the first plan

**The branch moves** between an abort and a resume. New weights usually have the
same size, so nothing looks amiss. Redirecting to the commit is enough for the hub's
own clients, which resume at the final URL. `curl -C -` comes back to the branch.
It is the same problem, with the file's key as the version, and the same ledger
solves it. Entries last a week: kept for ever, one resumed download would bar
ranges on that branch's file for good.

**A sealed file changes** during a response, by rot or through root's edit of a hard
link. So each piece is hashed again before any of it is sent. Holding the piece
would take 16 MiB for each slow client; instead it is read twice, and a cheap keyed
checksum of each 256 KiB ties the second reading to the first. That runs at 1.1 GB/s
on one core. A bad piece is fetched again while the client waits.
