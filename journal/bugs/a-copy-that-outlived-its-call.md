# A copy that outlived its call

Found by: an independent test.

Ctrl-C during `publish_tensors` or `apply` killed the program with SIGSEGV once it had caught the exception. The same calls and `load_into` raised `RuntimeError` in `atexit`, and on a thread that outlived the main one.

Both pools were a `ThreadPoolExecutor` whose tasks had bare addresses. An exception ended the wait and not the threads, and the memory went with the exception. The executor also refuses work once the main thread has returned.

Now there is one `Copier`. Each job refers to its arrays. Stopping sets a flag and waits for each thread's own lock, so it needs no count that an interrupt could spoil, and it is repeated if a second interrupt comes.
Its threads are those of `_thread`, which take no lock that an interrupted caller may hold. Where Python refuses a thread, the caller copies. A forked child raises an error instead of waiting for threads that it lacks.
A context manager would not do: an interrupt on the first line of `__exit__` skips all of it.

`TestAStateDictIsFilledOrTheCallFails` raises an interrupt at every line of a copy in turn, and runs each way of loading from a handler, across a fork, on a late thread and in `atexit`.
Copying 2 GiB on four cores took 0.11 to 0.12 s, and 0.09 to 0.11 s before, on a busy machine.
