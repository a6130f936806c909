# `unkeep NAME` left the order for `NAME@latest`

Found by: an independent test of the core.

2027-01-09

**How it showed.** It exited 0, having ended only the other orders for that name.

**Cause.** Orders were compared by their spelling.

**Fix.** In one of the fleet's namespaces, `unkeep` takes `@latest`, `@main` and no revision for one target. At a hub, `latest` may be a branch.

**Other places checked.** `keep` with both spellings still makes two orders, since the spelling is part of a stored key. One `unkeep` ends both.

**Cost.** None.

**Test.** `TestUnkeepEndsAnOrderForTheLatestTagHoweverItIsSpelt`.
