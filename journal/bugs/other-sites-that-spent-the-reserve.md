# Other sites that spent the room for an unpublish

Found by: an independent test of publishing.

2027-01-09

Another program filled a site's disks, while trainers in a second site went on publishing. An `unpublish` in the full site then waited for ever, and `status` said nothing.

The table's file keeps a reserve for that case, but the other site's records had used it up. A disk that cannot renew its reserve now spends the last half only on the entries of its own voters.
Other records wait in memory, and are saved once there is room.

Two more things could spend it, as entries: the other site's tombstones, which [are now committed here too](a-site-that-answered-and-forgot.md), and its tags, if the full site is the first by name.
A site with mostly full voters now refuses both, and warns. Other sites bind without it, as if it were silent, and name it after an `unpublish`. Its own publishes wait, since they would be bound in
another log than the rest. Full voters give way if two machines have room.

Freeing the keepers' files before the `unpublish` is durable would have been shorter. It helps only if the keepers are most of the voters, and a power cut would bring back a tag without files.

[A restart](full-voters-that-restarted-took-no-unpublish.md) needed another fix.

`TestASiteWithFullDisksCanUnpublishWhateverAnotherPublishes` shows it. `TestVotersWithFullDisksGiveWayToMachinesWithRoom` guards the new refusal.
