# Converting only what can be checked

2027-01-10

## The problem

0.3.0 believed two things that earlier releases had written, and both could be false.

- 0.2.0 saved the file of `w.bin?ticket=SECRET` as public. 0.3.0 made new pulls private, and left old ones alone. An outside test pulled such a file as another user, by its identifier and by twelve digits of it.
- 0.1.0 has the same records for an addition that a machine made and for one that it pulled. 0.2.0 guessed, and 0.3.0 corrected the guess by the times of files. In a folder that had been copied without its times, the only copy of an addition stayed cache.

Both faults are also in folders that 0.3.0 has converted, so the conversion to format 5 looks again.

## Secret queries

| Option | Result |
|---|---|
| Keep the rule in the daemon: demand twelve digits | This was 0.3.0. It stops guessing, and not a user who has the identifier. It also denies seven digits of a harmless file. |
| Ask each server during the conversion | The start would depend on every server that the machine has ever used. Not built. |
| Close every URL with a query | It needs no flag, but closes the files that 0.3.0 did check, and each `?download=true`. Not built. |
| **Close those that nothing has checked** | Chosen. A query that anyone could guess needs no server to check it. |

A listing is in three places: under its URL, under its identifier on each machine that pulled it that way, and inside each pin. All three are closed, and so is the file under each of its keys.
Reading the code showed a fourth case: a later lookup by 0.3.0 made the listing private, and left the file's mark public. So the files of private listings are closed too.

The file is recorded as belonging to its URL. The test counts no download for the next pull of that URL, and that pull opens a harmless file again.
A server that dates its files is asked for one more copy all the same, since [the date is now part of the key](a-version-is-every-validator.md).
Until then the file has no pull by identifier, and no pull in an outage. The daemon's rule about twelve digits is gone.

## Additions

| Option | Loses an addition | Keeps what was only pulled |
|---|---|---|
| The time of the largest file, as in 0.3.0 | If the folder was copied without times | What was stored before the last conversion |
| Keep everything that has no origin | Never | Every addition that any machine has ever pulled, on each of those machines |
| **Cache only if the listing's date and the file's time are both later than the format file** | Only if the folder was copied without times, and the same files were later listed again | Additions that are older than the machine's folder or its last conversion |

The second option was the plan. But a fleet that spreads its checkpoints with `kettle add` would find every store full of kept files after the upgrade, and its pulls would exit 6.
The third uses a date that is inside the listing, which no copy changes. A copy can only make the format file seem later, and that keeps more.
`TestAnAdditionThatAnEarlierConversionLeftAsCacheIsKept` now runs with and without such a copy, from formats 3 and 4, and still demands that a later addition stays cache.

A third date narrows the gap. A file's mark is made when the machine first stores the file, and no pull moves it, so an addition whose mark is older than the format file is kept too.
A first attempt to reproduce the loss failed, and showed that a listing on the disk keeps its date when it is saved again. The listing must be lost first.

A private addition had no listing, so it has no date. All are kept from format 3. From format 4 none was at first, since 0.2.0 left as cache only those that an origin lists. But an origin can delete its files.
Keeping all would turn a model that one machine added privately into an addition on every machine that pulled it, because the owner travels with the pieces.
So the same three dates decide, with the earliest listing that has the file in place of the addition's own. A machine that pulled such a file before 0.3.0 now keeps it too.

## Why one old test cannot come back

`TestAnEarlierCopyOfAnotherMachinesAdditionStaysCache` demanded that, from formats 1 and 2, the adder keeps its addition and the puller does not.
It passed because the adder's small files had second names in the store. Those are cache, and eviction removes them. `TestWhatMayHaveBeenAddedIsKept` builds that adder's folder, which then has the puller's records.
A conversion sees one folder, so it treats both alike. One of the two tests must fail, and only keeping is safe.
The successor demands the old result for formats 3 and 4. For formats 1 and 2 it demands that the puller keeps the files, that `kettle rm` frees them there, and that the adder's copy stays.

## Machines that had left

A site of 0.2.0 or earlier has no register, so its conversion waited for the machines in its rosters. But a roster forgets a machine that says goodbye. If two of three leave, the third lists only itself,
while the two still list all three, and can return as a majority and publish. The third then founded the site alone, and denied their tag.

| Option | Result |
|---|---|
| Wait whenever a roster lists one machine | Two machines of five have the same fault. Not built. |
| Wait for the machines that the roster lists as away | 0.2.0 lists only those with files of their own, and does not say which were spot machines. Not built. |
| Demand `kettle init` of every such site | Every healthy upgrade then needs a step, and an operator who types it by habit gets the same wrong answer. Not built. |
| **Wait for as many lasting machines as the site ever had at once** | Chosen. Every old roster has that number: 0.2.0 as its peak of voters, 0.1.0 in its edition, and the build before that as its dead. |

A site that has shrunk for good, with no drain or `give-up` that its release recorded, needs one `kettle recover`. If no roster gives the number, two machines are needed.
A count cannot tell which machines are missing. If those that left were all replaced by new ones, and then ran apart from the rest, the old release already had two sites. Their tables are joined when they meet.

## Grants

The first conversion ended only the grants that a gated repository's pictures could have earned. That left two leaks: a copy of a history kept the grant that 0.3.0 had given it, and the log kept each short password's plain hash.
Neither can be picked out. A false grant looks like a true one, a hash does not show a password's length, and a node with no listing cannot tell a registry's name from a hub's.

| Option | Result |
|---|---|
| Keep the grants for outages, but not as proof of the first-byte check | The copy's token still gets the files in an outage |
| Remove only the fingerprints under names that the node has listed from a registry or store | Every node heard the refusals, and most have no such listing |
| **End all grants to credentials, and keep fingerprints only under hub names that the node has listed** | Chosen. With no grant left anywhere, the refusals that go overrule nothing. Each token needs its origin once after the upgrade. |

## What cannot be converted

`add --url` of 0.2.0 stored the file under a hash of the URL and its ETag, and saved neither. No conversion can turn that back into a listing.
It gives no wrong answer: a pull of the URL waits while the server is down. One pull while the server is up costs no download, unless the server dates the file, and from then on outages are covered (`TestAFileThatFormat3AddedForAURLServesThatURL`).

## A folder that cannot be written

0.3.0 served a folder of format 3 as it was if its disk took no writes. An unconverted folder now has public files that should be private, and records that the daemon no longer reads.
To serve it, every step would need a second form that works in memory. So the node exits, and names the step. A full disk first gives up cache.
The cost is that a keeper on a read-only disk is away until its folder is copied to a sound one.

At first the format was raised before anything had checked for room. On a full disk with no cache, even a plain folder of 0.3.0 then failed at its roster, and neither release could start to remove a kept file.
Now a trial write of the room that the remaining steps need comes first. A disk with between 4 and 256 KiB free and no cache used to convert, and is now left to the earlier release.
