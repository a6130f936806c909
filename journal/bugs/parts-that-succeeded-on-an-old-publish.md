# Parts that succeeded on an old publish

Found by: an independent test of publishing.

2027-01-09

`publish --part` exited 0 as soon as its tag was live, had the part's files, and had two keepers by the coordinator's last reports. That showed in three ways:

- An earlier `unpublish` from across a split deleted the release, since no new publish had been made.
- A damaged copy was not hashed, and the loss of the other ended the release.
- Parts that only lacked files exited 0 for other content.

A part now needs a publish that was bound after it had met the others, and then asks the keepers and the sites itself, by the code that ends every publish. Part 1 always publishes the whole, so other content is refused.

The first idea was that repeated parts always meet again. But the guide lets one rank repeat its part alone, and that would then wait for ever. So a publish records six bytes of each part's
sum. A part that matches publishes the whole again by itself. One that does not must meet the others, and exits 2 if they have not come in 20 s, since they may have matched and gone.

It costs each part two calls to the keepers, and a repeated one a hash of both copies. A tag from 0.2.0 has no such record. Its parts are compared as a whole if they meet within 20 s, and a part that stays alone need only be in the release.

A part also used to exit 3 for an `unpublish` that had ended before it began, if its machine heard of that late. Now only a publish since the parts met can end it.

`TestPartsThatArePublishedAgainOutliveAnUnpublishThatTheyHaveNotSeen`, `TestAPartThatIsPublishedAgainHasBothCopiesHashed`, `TestPartsThatLackFilesAreNotTheContentOfTheirTag`,
`TestAPartThatIsSentAgainUndoesNoUnpublish` and `TestAPartIsNotEndedByAnEarlierUnpublishThatItsMachineHearsOfLate` show it.
