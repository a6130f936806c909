# Taking back a line of `watch`

**The problem.** `watch` put the next line into the pipe as soon as the last had been read. A reader that was busy therefore got the step after its own, however old: step 2 while the tags were 6 and 7, with `--skip`.
And a watcher with no room for the next step only wrote to standard error, so its program went on with old weights.

| Option | Verdict |
|---|---|
| Python drains the pipe, and waits a moment for more | A guess by the clock, and it would release the folder in use before the next had been chosen. |
| The reader asks for each line on standard input | Exact, but `watch --skip \| while read` would stay wrong. |
| **The command takes an unread line back** | Chosen. It opens the other end of its own pipe through `/proc`, for one read. Shells and Python need no change. |

A shell reads byte by byte, so the command may get only the end of its line. It writes that back, and the reader, which was waiting for it, notices nothing. The end is held open only for that read, so a reader that goes is still seen.
Where it cannot be opened, as on macOS or for another user's pipe, the line stays.

**No room.** The command cannot exit 6, since that would remove the folder of a program that is using it. For Python it prints the failure as a line, which the program meets when it asks for a step, and which a later success replaces.
The hard part was not to report too soon: with room for two steps, the third always fails until the reader takes the second. So a failure counts only if its download began after the watcher's last release of a folder, with no line unread.

The watcher tells its daemon by keeping a call open, so the report ends with the watcher, and needs no timer. That makes the machine not ready. The chart's services include such machines, so pods keep their endpoint. But a rolling
upgrade waits there, and any user of the machine can cause that.

**Behind a filter.** No fix is possible there. A filter such as `jq` takes each line at once, and no process can change what another has read. All that is left is to write later, or to spoil the line's folder.
But to `watch`, a filter before a busy reader is the same as a direct reader that has taken the line, is done with it, and asks for the next: in both, the pipe is empty and has a blocked reader.
So to write later would keep steps from every direct reader, and to remove the folder would take it from a program that is loading it. Only the last reader can say that it is ready, and `kettle.watch` and a direct `read` do.
