# Two issues that no design cures

2027-01-10

**A short hub token.** [The argument](weak-evidence-of-access.md#a-short-hub-token) stands: a machine that is first given the right token in an outage, and a peer that has guessed it, send the same messages.
One more way was weighed: a key for each node only while the hub answers, and the plain hash only in an outage. But the grant must be comparable with the plain hash when the outage comes, so its holder can test guesses at any time.
Refusing short tokens would stop every fleet whose mirror has one, to hide them from members that can already read every private file.

**Old labels.** A machine that starts with new labels, and is switched off before any of its messages arrives, leaves the site exactly as if it had not started. No rule in the site can tell.
Once a message has reached the coordinator, `kettle nodes` and every command that selects by label [already wait](one-directory-of-machines.md) until its successors have it, so no answer is given and then taken back.
Holding `/readyz` until then was considered. It changes nothing for a machine that is switched off first, and a checkpoint that cannot be saved would keep every restarted machine unready.
The case is now a known issue with a test.

## A second look at both

Each has only these ways out, and each of those stops ordinary use.

| Issue | Way out | What stops |
|---|---|---|
| A short token | No machine recognises a token that only another has seen | The grace in an outage, and pulls by identifier, as the attempt showed |
| | Short tokens are refused | Every fleet whose mirror has one |
| | A fingerprint so short that it fits many guesses | Nothing is gained: a stranger's guess that fits is then let in during an outage |
| Old labels | A command by label fails while any machine is off, since that machine may have other labels by now | Every such command in a fleet with one dead machine |
| | A machine that is off matches no label | A command exits 0 without naming a machine that it should have covered, which is the worse answer |
| | A start with new labels fails until the site has saved them | Nothing is gained: the machine is off before it can fail, and the site is as it was |

## Closed ranges at the endpoint

A user reads part of version 1 by closed ranges, begins version 2 in another program, and then resumes the first. A reader of Parquet that read version 1 yesterday, and now lists version 2 and seeks, sends the same requests.

**An attempt** let no start or listing free a caller that had been sent the older version. The known issue's test then passed. But `TestPythonReadsTheEndOfAFileThatHasChanged` failed, in which the real `HfFileSystem` reads a file after a push,
and so did six tests of the endpoint. Every user who had read a dataset by its branch would be refused it for a week after each push.

**Weighed:** refusing only a range that starts where one of the old version ended. A download that broke inside a range resumes elsewhere, and checkpoints of one model have their tensors at the same offsets, so that both misses joins and refuses readers.
