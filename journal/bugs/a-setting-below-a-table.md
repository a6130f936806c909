# A setting below a table

Found by: an independent test of settings.

**How it showed.** The packaged file ends with `[remote]`, so a line that is appended belongs to that table. `metrics = "..."` became a site, and below `[label]`,
`quota = "2GB"` became a label. The daemon started with no quota.

**The cause.** `fromFile` flattened a table without looking at its keys.

**The fix.** An entry under such a heading that has a setting's name is refused, and the message says to move it.

Applying it as a setting was weighed and dropped: `zone`, `rack` and `spot` are likely names for labels, and would silently have become settings. For the same reason
only headings are checked. `label = {zone = "a"}` and `label.zone = "a"` cannot be slips.

**The cost.** A file that really has a label called `zone` below `[label]` must be rewritten as `label = ["zone=a"]`. The changelog says so.

**Also checked.** Other ways in which a setting was dropped. `dead-after` beside `dead_after` lost one, and `--publisher ""` let the file's publishers through. Both are now
refused. An empty flag that overrules nothing still passes, since scripts start a first node with `--join ""`.

**The tests.** `TestASettingBelowATableIsRefused`, `TestNoSettingIsDropped`.
