# Four alarms in 216 trials

Found by: random trials, from seeds 730000 and 731000.

2027-01-09

None was a wrong answer to a pull. No judge was loosened for them.

| Seed | Alarm | What the record shows |
|---|---|---|
| 731013 | A file of 14 bytes left the origin twice | It was private, its repository turned public, and two holders had crashed. It repeats. The cause was not traced. |
| 731039 | `gc` took a pinned file | It took files that came after the pin. The judge counts files, and some pinned ones had rotted. |
| 731095 | `prefetch --label` timed out | Three of four machines were unplugged and the fourth had restarted, so nobody knew their labels. That is a [known issue](../../docs/known-issues/store.md). |
| 731114 | `ls` showed a release after its `rm` | Two files were left, probably those that an addition shares. `ls` said that removing it would free them. It repeats, and was not traced further. |
