# A job leaves `main` at its own commit in a lasting cache

Found by: an independent test of the clients.

2027-01-09

Under `run org/model@OLD`, code that passes `cache_dir` asks for `main`, and is given OLD, as promised. The hub's client saves that answer as `refs/main`.

The client takes the commit for its files and for its ref from one header, and never says which folder it writes to. So the endpoint can neither prevent the write nor undo it.
Answering with the real `main` would give the job the wrong weights.

[A hook in the job's Python](../a-jobs-names-in-other-caches.md) now cures it.
