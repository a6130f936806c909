# An overtaken version took the room of the newest

Found by: an independent test of the fix.

2027-01-09

With room for one version, and tags that came faster than they downloaded, `prefetch --follow` never got the last tag.

An overtaken version goes on beside the newest, so that a slow machine finishes some. It held the room, and the newest failed and was not tried again.
Now such a failure ends the older version, and the newest is tried once more. The first failure is still printed, and the second attempt waits for the other machines to end the first.

`TestAFollowingPrefetchGivesTheRoomToTheNewestStep` shows it.
