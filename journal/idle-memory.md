# Idle memory: one miss mended, one left

2027-01-04

The target is 30 MiB, of which the binary's own pages take 11. Two kinds of node missed it.

## After `kettle add`

An import hashed its pieces on every core, each with a buffer, while one core walked the chain. The chain sets the pace,
so the others gained nothing. One goroutine now hashes the pieces. A node that had just added 4 GiB took 32, 27 and
33 MiB, and now takes 17 in each of three runs.

## The coordinator of 1,000

I measured a real daemon, with 999 nodes in one other process as its members. Each session keeps 9 KB of heap, about 6
of them inside `crypto/tls`, and the 8 KB stack of the goroutine that waits for its next message. Go never shrinks that
stack, because a read through TLS fills more than a quarter of it.

The other design *parks* a quiet session: the socket under TLS fakes a timeout when it has nothing, the reader ends, and
a fresh goroutine with a 2 KB stack waits for the socket and starts a new reader. I tried it in rough, on a busy machine,
with one run of each:

| MiB resident | Once all have joined | Later |
|---|---|---|
| As it is | 41.4 | 39.1 |
| Returning free memory once the rush is over | 45.8 | 37.0 |
| That, and parking | 35.8 | 31.0 |

A run of parking alone coincided with an overload of the machine, and gave no usable figure.

Parking saves the 6 MiB that I expected, and still misses. It also costs two goroutines and two more system calls for
each message, on the one node whose load grows with the site, and leans on `crypto/tls` surviving a timeout in the middle
of a record. That is too much for 6 MiB on one machine in a thousand, so it was not kept. A coordinator takes about
12 MiB and 28 KB a member, and so passes 30 MiB at some 650 members.
