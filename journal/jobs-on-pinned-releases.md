# Jobs on pinned releases

2027-01-08

Root can write through any hard link, so a pinned or added file shares its inode with no hold. On ext4 each `kettle run` of such a release
copied it all, for as long as a second pull takes, and needed its room twice. Volumes were spared, since they are mounted read-only.

| Option | Verdict |
|---|---|
| Link for users other than root | Their containers run as root. |
| fs-verity, or the immutable flag | The first is off in a default ext4. The second needs a capability that the daemon lacks. |
| A read-only mount in the machine's own namespace | A killed job leaves it behind, and the daemon may not unmount. |
| A read-only mount over the folder, in the job's namespace | `docker run -v $KETTLE_PATH` is carried out by a daemon outside it, which gets the writable links. That can destroy the only copy of an addition. |
| **The same, with the links in a hidden folder** | Chosen. Outside the job the folder is empty, so nothing can be lost. |

An empty folder would break jobs that hand the path to another process, and Kettle cannot know which do. So it is a flag, `--mount`, and not the default.
It needs root: a user namespace would break `sudo` and setuid programs in the job. A keeper's published copy is still never linked.

Only the chosen option was built. Without the flag, jobs of one user that start together now share one copy and one check of it.
