# A job's names in other caches

**The problem.** Under `kettle run org/model@OLD`, `main` means OLD. Code that passes `cache_dir` makes the hub's client save that as `refs/main` in a cache that outlasts the job, and offline programs then load OLD.
[A test of the clients](bugs/a-job-that-rewrites-main.md) found it.

**At the endpoint.** These were judged by reading huggingface_hub 1.32, and none was built.

| Option | Why not |
|---|---|
| Give `main` itself as the commit, since the client writes no ref if the two are equal | The files land in `snapshots/main`. The client returns a path that exists there without comparing its ETag, so the next job gets these weights. |
| Redirect to the commit's address | The client writes the ref under the name that it asked for, wherever it was sent. |
| Fail the lookup, so that the client falls back to its cache | It then loads that cache's own `main`. |
| Find the cache among the caller's open files, and put the ref back | Only a download opens a lock there. With the snapshot present there is one `HEAD`, and the ref is written after it. The old ref is gone by the time that the path is known. |
| Refuse a `main` that is not the hub's | The request does not say which cache it is for, so this refuses every such job. It would also make a held name wait for the hub. |

So the cure has to be in the client's process.

| Option | Verdict |
|---|---|
| Suppress the write, by an audit hook or by replacing the private function | The obvious one, and wrong. After a download, transformers finds the file by reading the ref, so the job would load the cache's `main` in place of the held commit. |
| **Give the public functions the commit in place of the name** | Chosen. A request by commit neither reads nor writes a ref. It depends on five public names and their `revision` argument, and on no private one. |

`run` puts a `sitecustomize.py` first on `PYTHONPATH`. That wraps the functions as their modules load, takes itself off the path, and runs the file that it hid. Calls for the job's own cache, for another endpoint, or after the job's
end are left as they are. It also gives the held commit to a job that is offline and names a cache, which got that cache's `main` before.

**A job that asked for `main` itself.** Always asking by commit would have stopped such a job from filling a cache, or moving it forward. So there the client may write the ref if there is none, or if that is older than the
origin's answer. A ref that another program wrote during a long job stays.

**Where the file is.** The job's folder in `/tmp` was the first choice. But `PYTHONPATH` outlasts a job, as in one that it submits, and anybody could then put code at that path. The file is in the user's own cache folder instead.

**What is left.** `python -I`, a launcher that replaces `PYTHONPATH`, other languages, and a user with no cache folder behave as before. That is a known issue, `TestAnIsolatedPythonLeavesNoOldCommitAsMain`.

No fix from outside such a process is possible. A recording of huggingface_hub 1.32 under `python -I` shows the same requests, header for header, whether it uses the job's cache or one that its code names. So the endpoint must give both one answer.
With the job's cache, that has to be the held commit, and the client saves that answer as its ref. A `.pth` file in Kettle's Python package would reach some of these processes, but only where that package is installed,
and by running code that the environment selects, which is what `-I` asks Python not to do.

**Cost.** Each Python process of a job imports one small file and `json`.
