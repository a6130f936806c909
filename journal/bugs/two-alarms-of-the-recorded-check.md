# Two alarms of the recorded check

Found by: the recorded check.

2027-01-09

Neither record was kept, and nine replays of each seed broke nothing. The first came again with a record, and the cause of the second is only the likeliest.

**A keeper's copy was "still bad" at the end** (`training`, seed 6203). The check lists who has promised each release, and two seconds later wants each of those to have it. A keeper that gives up a spare copy
in between is blamed. That can come up to a minute after the last publish, since a copy stays while a proposal for it is open. In one replay a keeper did so within about a tenth of a second of the second look.
`interrupts` with seed 71012 then showed it: three machines had promised at 168.4 s, one gave up its spare copy at 168.7 s, and the other two were whole at 170.5 s. Kettle is unchanged.

**A tag was hidden** (`voters`, seed 9237) after five disks of seven were rolled back. That is more than the fault model allows. [An earlier entry](../a-register-of-disks.md) describes such a run: the other two had been killed before the publish ended,
so no disk had the tag. Looking for a minority that could do the same found [a real bug](three-snapshots-of-twelve-hid-a-tag.md).
