# A volume that dropped its patterns

Found by: an independent test of the clients and connectors.

2027-01-09

**How it showed.** `include: ""` mounted the whole repository, though `--include ""` exits 3. `exclude: "a[1,2].bin"` excluded nothing.

**Cause.** The list was split at every comma, and an empty list of patterns means no filter.

**Fix.** A comma inside closed brackets or braces belongs to its pattern. Braces are ordinary characters, as they are for the command. An `include` with no pattern is refused.
An empty `exclude` excludes nothing under either reading, and is still allowed.

**Cost.** A template that renders an empty `include` must now leave the attribute out. Its pods fail at their next mount, with an event that says so.

**Tests.** `TestACommaInsideAPatternDoesNotSplitIt`, `TestAnIncludeWithoutAPatternIsRefused`.
