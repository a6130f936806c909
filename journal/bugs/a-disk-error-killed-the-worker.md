# A disk error killed the worker

Found by: an independent test.

`update.apply` and the arrays of `update.tensors` were mappings of the step's files, so a failing disk ended the program with SIGBUS. Each mapping also kept a descriptor, so 1,100 shards failed under a limit of 1,024,
and a kept array held its step's room on the disk.

The files are now read with `preadv`, straight into the tensor where that is plain host memory, and otherwise through a buffer. An error is code 7. `TestAStateDictIsFilledOrTheCallFails` has both faults.

The cost, for 2 GiB in the page cache, on four cores of a busy machine (three medians of five, old and new in turn):

| | Mapped | Read |
|---|---|---|
| `apply` | 0.11 to 0.13 s | 0.10 to 0.11 s |
| `apply` of an eighth of the columns | 0.06 s | 0.16 to 0.27 s, since whole rows are read |
| `tensors`, and a copy of each | 0.20 to 0.22 s | 0.42 to 0.67 s |

The first version of `tensors` took new memory for each array, and 1.2 to 1.4 s. It now uses the memory of dropped arrays again. A program that keeps every array needs the model's size in memory, as with a stream.
No GPU was timed.
