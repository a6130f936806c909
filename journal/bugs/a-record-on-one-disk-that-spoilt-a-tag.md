# A record on one disk that spoilt a confirmed tag

Found by: the design of the voters, and then an independent test of publishing.

2027-01-09

A site was killed when one voter of three had saved a new tag. That voter stayed off, the operator gave it up, and the trainer published other weights under the tag. When the
voter came back, every pull of the tag failed as a conflict.

Nothing told that record from one that a reader had seen. A new tag is now bound tentatively, and confirmed by a second entry once the first is durable. No reader sees a tentative record,
and it loses to a confirmed one. If the second entry is the one on a single disk, the first has kept the tag from other content.
[The design](../binding-only-what-is-kept.md) has the alternatives and the costs.

An unpublish or a change of orders on one disk also takes effect when that returns. Its command never succeeded, and it ends only what it had seen.

`TestARecordThatOnlyOneDiskHasSavedSpoilsNoConfirmedTag` shows it. `TestATagWhosePublisherDiesAsItIsBoundAppearsInItsPlace` guards the new step.
