# A half-upgraded site that disagreed on a tag

Found by: an independent test of the fixes to publishing.

2027-01-09

A publish was interrupted between [its two decisions](../binding-only-what-is-kept.md), in a site whose coordinator still ran 0.2.0. That machine delivered the tag, and an upgraded one then denied it.

0.2.0 serves a tentative record by its tag, and confirms none. A lookup waited 4 s for the coordinator, and then answered without the record. After 2 s it now has the record confirmed itself. If that
does not work either, it counts its site as not having answered, so the tag gives exit 5. `tags` and "latest" use the same lookup. It costs nothing in a site that has been upgraded.

`TestAPendingTagThatNoCoordinatorConfirmsIsNeverDenied` shows it.
