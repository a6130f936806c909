# Both copies in one rack

Found by: the independent review of 068da50.

2027-01-05

After one keeper's reboot, up to 10 of 24 releases had both copies in one rack. The keeper was replaced while it was away, and when
it returned the third copy was trimmed by a hash of the addresses alone.

The two that stay are now the first by that hash, and the first in another rack or site. Neither of them looks spare in any smaller
group, so registrars with different views still cannot trim below two. It costs nothing.

`TestAKeepersRebootLeavesTheCopiesInTwoRacks` shows it, and `TestRegistrarsWithDifferentViewsCannotTrimBelowTwo` now draws racks.
