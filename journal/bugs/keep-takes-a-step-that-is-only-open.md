# `--keep` took a step that was only open

Found by: an independent test.

2027-01-10

**How it showed.** A worker opened a step, read its `config.json`, and built its model for 8 s, while the trainer published two more steps with `--keep 2`. The keepers removed the step, and the load raised code 5 at its timeout.

**Cause.** `holding.Uses` named only files that had been read, and `copies.isFetched` ignores those that a live step also has. Before the first request, the daemon had no stream at all.

**Fix.** The command names the step's files to the daemon before it tells the program that the release is open. The daemon finds their holders in the background, and reports the files as it does any in use (`files.Step`).
That replaces the list of files that had been read. The command now notices a restart of its daemon while it waits for the first request, and names the files to the next daemon.

| Option | Verdict |
|---|---|
| Report the release's sum to its keepers | Exact, and one lookup. But every worker of every site would keep links to two machines. The holders that the coordinator names are those that the stream would read from anyway. |
| Let `open` wait until the holders have answered | A paused holder would delay every `open`, and a step could still be retired between the lookup and the answer. |

**The same mistake elsewhere.** Python closed its stream when a pass was cut short, and closed an old stream before it had opened the next. It now starts a replacement at once in the first case, and closes the old one last in the second.
`kettle run --stream` held nothing of the weights while its engine started. It now keeps a stream open that reads nothing.
At first any job could then open its retired commit, although only such a job has it spared. `TestAJobKeepsTheTagAndTheFilesThatItWasGiven` waited for ever for the code 8 that other jobs get, and they get it again.

**What is left.** A step that is retired in the few milliseconds between its lookup and the report fails loudly. A release that reads nothing for ten minutes stops counting, so that a forgotten one holds no room for good.

**Cost.** One more question to the coordinator for each file of a published release, up to 1,024, off the path of the load. An early `break` starts one more process.

**Test.** `TestARetiredStepStaysForAsLongAsItIsOpen`.
