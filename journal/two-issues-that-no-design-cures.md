# Two issues that no design cures

2027-01-10

**A short hub token.** [The argument](weak-evidence-of-access.md#a-short-hub-token) stands: a machine that is first given the right token in an outage, and a peer that has guessed it, send the same messages.
One more way was weighed: a key for each node only while the hub answers, and the plain hash only in an outage. But the grant must be comparable with the plain hash when the outage comes, so its holder can test guesses at any time.
Refusing short tokens would stop every fleet whose mirror has one, to hide them from members that can already read every private file.

**Old labels.** A machine that starts with new labels, and is switched off before any of its messages arrives, leaves the site exactly as if it had not started. No rule in the site can tell.
Once a message has reached the coordinator, `kettle nodes` and every command that selects by label [already wait](one-directory-of-machines.md) until its successors have it, so no answer is given and then taken back.
Holding `/readyz` until then was considered. It changes nothing for a machine that is switched off first, and a checkpoint that cannot be saved would keep every restarted machine unready.
The case is now a known issue with a test.
