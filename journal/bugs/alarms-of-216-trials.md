# Four alarms in 216 trials

Found by: random trials, from seeds 730000 and 731000.

2027-01-09

None was a wrong answer to a pull. No judge was loosened for them.

| Seed | Alarm | What the record shows |
|---|---|---|
| 731013 | A file of 14 bytes left the origin twice | A side that went on alone took its own copy; see below. |
| 731039 | `gc` took a pinned file | It took files that came after the pin. The judge counts files, and some pinned ones had rotted. |
| 731095 | `prefetch --label` timed out | Three of four machines were unplugged and the fourth had restarted, so nobody knew their labels. That is a [known issue](../../docs/known-issues/store.md). |
| 731114 | `ls` showed a release after its `rm` | A bug, now fixed; see below. |

**731013.** The hub gave no `_id`, so the repository became another when it turned public, and the site fetched its files once more. The judge allows that. One machine was off meanwhile, and came back while all others were
unplugged. Its copies still belonged to the private repository, and nobody could tell it better, so it fetched them a third time. That is the one copy that a side costs. The judge takes the machine for a holder, and still objects.
A trial of just those steps repeats the alarm, and passes if the others stay in reach.

**731114.** An old version had been evicted but for files that others share, so it counted as gone, and `rm` left its listing. One of those was the empty file, under its git digest. An addition keeps each file under two digests
and lists one. Once the later versions were removed, no complete release seemed to have that file, and the old version was back in `ls`. A complete release now accounts for its files under any digest, at no cost
(`TestAnotherDigestOfACompleteReleasesFileRevivesNoRemnant`).
