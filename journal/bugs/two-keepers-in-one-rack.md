# Two keepers in one rack

Found by: an independent test of publishing.

2027-01-09

Three machines of one rack published the same tag at once, and in six rounds of eight both keepers were in that rack.

A machine that had a copy already came before one in another rack, and each publisher had one. Now it comes first only if it is in another rack itself. Repair never chose such a machine, and a
drain uses the same order. It can cost one more copy, which is trimmed.

`TestMachinesOfOneRackThatPublishATagAtOnceEachNameAKeeperInAnother` shows it.
