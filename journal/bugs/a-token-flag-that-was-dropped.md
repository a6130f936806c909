# A token flag that was dropped

Found by: a tester of the clients, on real daemons.

**How it showed.** `pull ID --token GOOD` said that no node knew the identifier, and `pull HUB/ORG/NAME --token GOOD` that access was denied. The same
token worked in `HF_TOKEN`.

**The cause.** The flag was applied only to a repository's name, and only after the address had been worked out, which itself needs the token.

**The fix.** One function gives the credential for every step, and uses the flag wherever the user's own token would be used. It costs nothing.

**The test.** `TestTheTokenFlagServesEveryFormOfAddress`.
