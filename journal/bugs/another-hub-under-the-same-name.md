# Another hub under the same name answered for the site

Found by: the project's own list of known issues.

**How it showed.** If the name in `--hub` led elsewhere on one machine, and that machine was the agent, all who asked within five seconds got its listing.

**The cause.** Equal addresses were taken for one hub, which only a certificate shows.

**The fix.** Over plain HTTP an answer or a refusal goes to its agent alone, until a second member has had the same within five seconds. A member whose own attempt fails is still given it.

**Other places checked.** A file list was already handed on only after two had read it. A helper's answer stays shared, since its askers have no other.

**The cost.** A crowd makes two lookups in turn at such a hub, where it made one.

**What stays open.** In an outage, that machine's memory looks like a push that only it has seen. Preferring what two members remember was rejected: every push that one machine had pulled would be undone.
Having a second member repeat each first lookup would show it, and was not tried.

**The tests.** `TestAMemberWhoseHubsNameLeadsElsewhereAnswersForNobodyElse` and `TestAMemberThatCannotSecondAnAnswerIsGivenIt`.
