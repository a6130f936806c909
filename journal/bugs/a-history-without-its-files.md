# A history without its files

Found by: the author of the fix for a name that changes hands.

**How it showed.** On a hub with no `_id`, somebody pushed a copy of a deleted private repository's git history under its name, and got its large files from
the fleet. The digests alone were enough if no node remembered the name, or if the files were fetched singly.

**The cause.** Name and history were all that a repository was known by. This was thought to have no fix: a sample for each new token breaks the origin bound,
and a `HEAD` is passed by a repository that serves other bytes of the same length.

**The fix.** The thief owns a repository, and not the hub, and a hub stores no upload under a digest that it does not have. So where there is no `_id`, a token
is given a large private file only once the hub has answered its `HEAD` for that file, to the end of the redirects. If that leaves doubt, one byte is asked for.
The site shares the result as it does a proof, and a piece that the token has itself brought from the hub counts too.

At first nothing was checked while memory stood in for the hub. [That has an entry of its own](an-heir-in-an-outage.md).

**What is left.** A hub that answers a `HEAD` from the pointer alone passes. The pointer has the size and the digest, so any request that brings no content can be answered from it.
Only bytes could tell the heir from a new colleague, and then each new token would cost origin bytes for files that the site has, without bound.
`TestAMirrorThatAnswersFromPointersGivesAnHeirNoFiles` shows it.

A tester of this fix found that a forced push during a pull read as a loss of access. It is now reported as the missing commit that it is
(`TestAForcedPushIsNoLossOfAccessWithoutIdentifiers`).

**The cost,** only on such a hub. One `HEAD` for each token, large private file and coordinator, one at a time in a pull. A private file that the hub has lost is refused
although peers have it, and one that it fails to serve waits while its API answers. A token's first pull of a file needs the site's majority, and 300 small files took 32 s in place of 2.

**The test.** `TestANameThatChangesHandsOnAHubWithoutIdentifiersBringsNoFiles`.

A last tester found that the file's refusal still read as a loss of access if the API failed just after the push. The pull now waits for the API to say
which it is. `TestAForcedPushAndAnOutageAreNoLossOfAccess` shows it.
