# An alias raced a retirement

Found by: an independent test of b7b3db12, and the known issues.

2027-01-10

With no fault, `alias` in one site exited 3 and yet had moved, to a tag that `--keep` in another site had just retired. The next `--keep` then retired the step that the alias had named. In a split, one site retired what the other's alias named.
For the same reason, a publish and a move in any site but the first could give a tag and an alias one spelling.

**Cause.** Each site's voters decided moves and retirements alone.

**Fix.** One site decides both, and a retirement spares what a silent site has heard of; see [the design](../one-arbiter-for-aliases.md). A move that is decided no longer fails. An alias that an earlier release has left on a retired tag spares the tag that it named before.

**Cost.** Outside the first site, a move or a retirement takes one more round trip between sites. During a split, the tags from before it stay. Until all sites are upgraded, an old site still decides alone.

**Tests.** Those of `internal/node/names/arbiter_test.go`.
