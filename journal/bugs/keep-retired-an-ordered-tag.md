# `--keep` retired an ordered tag

Found by: an independent test of b7b3db12.

2027-01-10

With `kettle keep NAME@s1` met, a publish with `--keep 1` retired `s1`. The order still stood, its copies became cache, and `gc` removed them all with no warning. A retirement spared only the tags of aliases.

It now also spares a tag that a standing order names, by the tag or by its commit. The first `--keep` after `unkeep` retires the tag. `TestARetirementSparesATagThatAnOrderNames` shows it.
