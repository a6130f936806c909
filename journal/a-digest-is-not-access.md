# A digest is not access

2027-01-05

## The problem

Files are stored and swarmed by digest, and a listing is all that says who may have one. A public repository that
listed the digest of a private file, and had no bytes at all, was given that file: by its holder, and by a neighbour
that had never seen the private listing. Digests are not secrets. They appear in logs, lock files and model cards.

Keeping private files in swarms of their own would close this, but a true public mirror of a gated model would then
cost a second download. So the second repository has to serve one piece, and we compare it with the sealed file.

## Who knows that a file is private

These were compared by argument; only the last was built.

1. **Ask every node before each pull.** Every public pull would wait for the slowest member, up to 2 s.
2. **Keep it at the coordinator**, from the members' reports. Every node that introduces or imports would have to wait
   for that to be complete, after each failover and across sites.
3. **Prove every file that the site already has.** It needs no knowledge at all, but then no cached file could be
   delivered under a new name while the hub is down.
4. **Send the fact with each piece**, and write it down before the piece. Whoever has the bytes knows, with no round
   trip, in any site and after any restart. Public files pay nothing.

The check is made at delivery, because only then are there true bytes to compare with. The endpoint's early answer
from a first piece is the one other way out, and is not given for such files.

## Wrong guesses

- *The first private listing names the owner.* A thief can make the bait private too, and pull it first. So a mark only
  says "this repository claims to keep the file private", and a repository needs a proof whenever another has a mark.
  Two marks for a file are then as good as any number.
- *A listing that failed its proof is harmless.* It stayed in the catalog, where `kettle add` took it as a sign that the
  file was public, so the owner's own addition opened it up. Only a listing under which the file was delivered counts now.
- *A fresh random piece each time is safest.* A thief who knows one piece, say of zeros, can retry until it comes up.
  The piece is now drawn from the fleet key and the digest: unpredictable from outside, and the same every time.
- *A retry can be a new query.* It then waited for its own turn to run out, 5 s each time. The test with a hub that
  serves other bytes took 143 s, and 1.5 s once the query kept its number.

## Cost

If each of 600 machines fetched its own piece of 8 MiB, a mirror's shard of 5 GB would cost the origin a second copy
after all. Members therefore take turns through the coordinator, which remembers a success. With five nodes and a file
of nine pieces, the mirror cost exactly one piece. A new coordinator costs one more. While the hub is down, the root in
a remembered listing stands for the proof, since a listing gets a root only when the file is delivered under it.

At first a file of one piece had to be served whole, because most of a small text file is easy to guess. That cost 2.0
times the file, and 1.33 times one of three pieces, which breaks the origin bound. The proof is now a sample that fits in
what the bound leaves: a quarter of a file that has no slack, and otherwise a twentieth, up to a piece. A thief who knows
all but a few bytes of a small file now passes more often. But such a thief also has the digest, and can try guesses
against that without us.

## Found later

The marks were kept by key, and the store gives a SHA-256 key the data of a git key with the same content. So a bait that
listed a private source file's SHA-256 got it with no proof, and passed it on unmarked. The store now tells the ledger before
it gives one key another's data.
