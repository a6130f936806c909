# One ID for a machine

**The problem.** A machine was known by its address, by a disk number in its table of names, and by a digest of what it keeps. The register and the lists of absent machines could
therefore disagree about whether a returning machine was the same one. Several wrong answers about tags began with an empty disk at an old address.

**The decision.** Each data folder draws 64 random bits at its first start, and saves them twice. The register and the directory of machines both use that ID.

| Option | Why not |
|---|---|
| `/etc/machine-id` | It outlives a wipe of the data folder, and a wiped machine must count as new. Images and containers often share it. |
| A hash of the machine's key | Most fleets give every machine the same key. |
| Keep the number inside the table of names | A site without names has no table, and the directory needs the ID there too. |
| A conversion step that copies the old disk number | Reading the table whenever the file is missing does the same, and also covers a damaged file and a disk that was full at the first start. |

**A wrong guess.** The first plan put the ID in `Hello`, with a `Link.Machine` method. But most members of a large site reach the coordinator through a group leader, and names
travel in tunnels, so a link's peer is often not the sender. Until machines have keys of their own, the ID is only a claim, and each message that needs it states it.

**What the ID cannot show.** A clone or a backup has the same ID as its original. So the directory keys its records by ID and address, and a voter counts as caught up only at its registered address.
