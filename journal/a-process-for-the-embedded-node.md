# A process for the embedded node

2027-01-08

**The problem.** With no daemon, commands share the node of the first. [Ctrl-Z of that one held up all the others](bugs/a-suspended-embedded-node.md).

| Option | Verdict |
|---|---|
| A second store while the first is suspended | A second download, and holds in two places. |
| Give up the node on `SIGTSTP` | Misses `SIGSTOP`, and Go cannot restore that signal's default action, which `run` needs. |
| **A child process in a session of its own** | Chosen, and the only one built. It ends when its input closes, and the kernel kills it with its parent. |

**Cost.** One more process for each such command. A suspended pull's download goes on, as it does with a daemon. A scheduler that stops every process of a job still stops the node,
and the others then name it, and [replace it](bugs/a-suspended-job-stopped-other-commands.md).
