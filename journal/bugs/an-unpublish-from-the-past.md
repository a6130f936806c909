# An unpublish from the past

Found by: the independent review of 068da50.

2027-01-05

Two sites were split. One published a tag again and then unpublished it. Later the other published the same files, and exited 0. When
the split healed, both copies were deleted. A binding had one counter, which each side raised for itself, and the larger won.

Each publish is now its own entry in the table, named by a random nonce. An unpublish ends the entries that it has seen, and the
tag lives while any other does. A counter for each site would have been smaller, but a publish that failed could reuse a number.

The cost is one entry for each repeated publish, and one more field in messages and on disk. Older entries have the nonce zero.
A tag that was published on the far side of a split outlives an unpublish, even a later one, which had named that site as silent.

`TestAnUnpublishEndsOnlyThePublishesThatItHasSeen` shows it.
