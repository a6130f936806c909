# A site that answered an unpublish, and forgot it

Found by: an independent test of publishing.

2027-01-09

An `unpublish` exited 0 and named no site. Both sites then lost power, and the other one started first and delivered the withdrawn tag.

A site counted as told once one of its machines had merged the records in memory. Now its voters are asked to commit them, and it is named unless they have
done so within 4 s. `--keep`, `keep` and `unkeep` take the same path. A `publish` needs no such receipt: a site that has forgotten one says that the
publisher's site does not answer, and denies nothing.

It costs those commands a round trip to the other sites, and a sync there. A site that still runs 0.2.0 cannot give the receipt, and is named although it hears of the change.

`TestAnUnpublishNamesASiteThatHasNotSavedIt` shows it.
