# An old grant for pictures opens the weights

Found by: an independent test of an earlier fix, in a site with a daemon of 0.2.0.

2027-01-09

**How it showed.** A token was refused a gated repository's weights, and pulled a commit of its pictures, which any login may read, from a daemon of 0.2.0. In an outage it got the weights, from upgraded machines too, and still did after that daemon was upgraded.

**Cause.** On a hub that gives an `_id`, 0.2.0 saves any yes as a grant for the whole repository, which takes back an earlier refusal. [This release tells the two apart](pictures-that-need-only-a-login.md), but believes the grants that old members report and that it converts, until `--access-grace` ends.

**Still open.** A grant has a scope and a date, and names no commit. So one for pictures looks like one for weights, on the disk and on the wire. These cures were weighed, and none was built:

- To drop every old grant ends true readers' grace, just when an upgrade meets an outage.
- To distrust old grants wherever a commit of only cards and pictures is remembered does the same to that repository's readers. It also misses a commit that has been forgotten, or that only an absent machine remembers.
- To withhold remembered pictures from old members closes one path. They still get them from the hub.

**What was done.** [A fix that added a path to it](pictures-had-no-grace-after-a-refusal.md) was undone. A token that was never refused still has that path. The changelog advises `--access-grace 0` until the old grants have run out, at the cost of private pulls in an outage.

**Test.** `TestAnOldGrantForPicturesOpensNoWeights`, expected to fail. It also checks that advice.
