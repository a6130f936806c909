# A refusal under a new name ended no grant

Found by: a review; it was a known issue.

2027-01-10

**How it showed.** A repository was renamed, and a token was refused under the new name, which nobody had listed. In an outage that token still got the files under the old name.

**Cause.** Such a refusal looks like a typing mistake. Suspending all the token's grants for it [was rejected](../weak-evidence-of-access.md), and so was asking the hub again, since the refused node knows only its own names.

**Fix.** The fleet does know them. The node that gets the refusal from the hub asks the fleet which repositories the token has grants for, asks the hub about each, and announces those that are refused.
Only the site's agent does so, and only at the first refusal of that name, so a typing mistake in a job of a thousand machines costs one round. No grace ends unless the hub says so.

**Cost.** Up to 64 lookups, and up to three seconds more for that first refusal. If the hub fails in those seconds, the grant stands, as any does whose loss nobody has asked about.

**Test.** `TestARefusalUnderANameThatNobodyHasListedSuspendsTheFormerName`, which now also has a typing mistake that must end nothing.
