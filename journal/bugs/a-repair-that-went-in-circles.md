# A repair that went in circles

Found by: the independent review of 068da50.

2027-01-05

A lost copy was never replaced while about 18 larger machines, full of held files, refused it, though an empty one stood by. The
registrar asked the best machine that was not refusing, one every two seconds, and a machine forgets its refusal after thirty. A drain
could circle in the same way, and another site was told only of its four roomiest machines.

The registrar and a drain now remember whom they asked: those that never were come first, and the rest take turns. A site also names
four machines at random. One more fault was next door: all of a node's copies shared one clock of progress, so a copy that was stuck
counted as filling for as long as any other moved. Each now also has its own, of five minutes. None of this costs anything.

`TestALostCopyIsReplacedHoweverManyBetterMachinesRefuseIt`, `TestADrainFindsTheOneMachineThatDoesNotRefuse` and
`TestOneCopysProgressDoesNotHideAnothersStall` show them.
