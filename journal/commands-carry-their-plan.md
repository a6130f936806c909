# A command carries its plan

2027-01-09

## The problem

A command outlives a restart of its daemon by sending its request again. That was called safe because each command is idempotent. It is not safe when somebody else
acts in between: [an `unpublish` destroyed a later release](bugs/a-command-that-acted-twice.md).

## Options

Only the last was built, so there are no numbers.

| Option | Verdict |
|---|---|
| Never send a change again | Right, and kept for changes that have no record. But every restart of a daemon would fail the trainers that are publishing. |
| The voters remember each request's identifier | The table would grow with every command, and a second site would not know the identifier in time. |
| Two calls, prepare and commit | A publish would have to hold its files between them, and a daemon of the last release knows neither. |
| **The daemon tells the command its plan in the same call** | Chosen. Records merge, so committing the same ones again is harmless, and nothing new is stored. |

The daemon waits for the command's answer before it acts. Without that, a plan that was lost on its way would look like a request that had done nothing.
A plan names each publish by key and nonce, so that the ends of 40,000 fit in a request.
