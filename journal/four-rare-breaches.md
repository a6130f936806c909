# Four rare breaches of the origin bound

2027-01-05

The simulation had eight seeds on record that broke the bound, other than by a wiped seed. Five are fixed, by four rules.
Each rule has a test of its own that fails without it, since a seed can pass by chance.

**A link that owes a layer is held to the deadline for pieces** (2152401338, 2.2 times). We had put this down to the
coordinator, which ordered an audit although two members had sealed the file. The fault was the auditor's. Its packets
were lost for 38 s while its peers' still arrived, so it saw their sealed offers and asked for a layer in vain. Only a link that owed
pieces was ever dropped, so it kept asking on links that TCP had backed off, until it suspected the holders, and their copies
counted for nothing. Now it has the file 0.2 s after the cut heals, where it took 10.9 s. Not counting the wait while the node
is cut off would not have done: the link stays silent after the cut.

**A successor that may have been given up waits as a founder does** (659239244, 2.0 times). Four nodes froze just after the
first boot, and woke 49 s later. Their leader had heard from everyone on its roster within 3 ms, and leased. The others, who had gone on
alone, joined it 35 ms later. It now waits 0.6 s if its last beat is older than `--dead-after`. An ordinary succession never is that late.

**A file under audit is not leased** (44021063, 4.0 times). An audit drops a piece before it reads it again. The hub stalled,
the piece showed as lacking, and another node was sent for it too. Our first rule ended with the audit's lease, and the seed still
failed: the lease came back before the seal, and the piece was leased 8 ms later. The rule now lasts 2 s longer. It ends after a minute in any
case, or an auditor with a hung disk would stop the site.

**The dead are saved with the roster** (43061031 and 44060119, 2.0 and 2.2 times). We had called these rosters that do not name each
other, and beyond help. But the nodes had known each other. One had given the other up, and would have gone on visiting it, had a restart not
lost the list of the dead. Its lines in the file are ones that an older daemon skips, so the format's version stays.

## What is left

In 44095548 the two sides never met, and every seed is away. In 44039118 and 659202563 the only copy of a piece was wrong,
and its holder was lost in mid-audit. The check could excuse that, but would then excuse the audit's own reading twice, so we left it strict.

Of 80,000 fresh schedules, 3 broke the bound, and all three did without these rules too. Of 20,000 aimed at wiped seeds, 11 did, as before.
The kinds that were fixed are too rare for such a search to show.
