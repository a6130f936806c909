# Holds

2027-01-05

Delivering files was the weak step for jobs. With a home on another filesystem, each pull copied the model. With a home
on the same one, the links kept the space for good: `gc` freed 0 B, and nothing said whose they were. Either way the
node had lost control of the bytes. A hold is the reverse: the folder stays the node's, and the user gets a promise that
it will stay for a while.

## What the folder is

| Option | Verdict |
|---|---|
| Symbolic links into the store | The store would have to be open to users, and a container that mounts the folder would see broken links. |
| A FUSE filesystem | Reads would die with the daemon, and 140 GB would pass through it. |
| Bind mounts | The daemon has no privileges, on purpose. |
| **Hard links, in a folder inside the data folder** | Chosen. It is always on the store's filesystem, reads need no daemon, and the rules on who shares an inode apply unchanged. |

## How a job's hold ends

| Option | Verdict |
|---|---|
| With the connection to the daemon | A restart of the daemon would end every hold, in the middle of the jobs. |
| With a process ID | IDs are reused, and differ between containers. |
| A lease that the job renews | A suspended job would lose its files. |
| **A shared `flock`, passed over the socket** | Chosen. The kernel ends it when the process dies, and a new daemon finds it by trying the lock. |

`kettle run` keeps the lock to itself, and has the kernel kill the command if `kettle run` is killed. I first meant to
`exec` the command with the lock open. But then any daemon that the job leaves behind, such as an `ssh-agent`, holds
140 GB for ever, and a command that closes its descriptors loses its files.

Staying as the parent has a cost, which only a real Slurm showed. Version 22.05 signals every process of a step, so the
program got `USR1` twice. A Go program cannot see who sent a signal, and not passing it on would lose it wherever only
the parent is signalled. The cure would be to `exec` the command, and leave the lock with a watcher process. But the hold
would then end a moment after the command, and at once if the watcher alone were killed. I kept the parent, and the guide warns.

## How unchanged code finds it

The endpoint cannot do it: Python makes its own copy, and refuses a file over 50 GB. Links in the user's own cache
would break when the hold ends, and at once on other machines with the same home. So the job gets a temporary cache of
symbolic links. The user's other cached repositories are linked into it, since otherwise an offline job would lose
them. The cost is that a repository which is in neither is downloaded to `TMPDIR` and thrown away.

Only the chosen options were built. `huggingface_hub` 0.36.2 and 1.28.0 found every file, offline and online, with their
download function replaced by one that fails.

## What it costs

The node hashes the files before each `path` and `run`, as before any delivery: 2 GiB took 78 ms from the page cache on
32 cores, and from a cold disk it takes one read of the model. A job is about to read those files anyway, and finds them cached.
