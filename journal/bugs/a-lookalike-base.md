# A lookalike base

Found by: the independent review of 068da50.

2027-01-05

**How it showed.** A stranger uploaded two files, which two machines pulled. Every delta that one then sent the other was wrong, the sender
was banned, and a published release could not be had.

**The cause.** A base is named by 64 bits of its digest, and its blocks are checked by CRC-32C. Both can be made to collide, so the two
ends used different bases without noticing. The wrong piece then counted against its sender.

**The fix.** A piece that was decoded with a base and fails its hash counts against the base, which is not offered for ten minutes. If the
piece is wrong when it comes without one, the sender is blamed as before. One name means one base on a node. Longer names would stop this
attack too, but not a base that has decayed in a way that the checksum misses.

**The cost.** A peer that really sends wrong deltas is found out one piece later for each base that it uses.

**The tests.** `TestALookalikeBaseGetsNobodyBanned` and `TestTwoBasesOfOneNameAreOfferedAsOne`.
