# A state dict that was not filled

Found by: an independent test.

`load_into` and `apply` each had rules of their own, and these gave wrong weights with no error:

- `load_into` cast any type to any other. FP8 and INT8 matrices arrived without their scales, thousands of times too large.
- A subclass that wraps tensors has the address 0, and so has an empty tensor. Two such layers seemed tied, so one that the release lacked counted as loaded. So did a tensor tied to one that `select` had skipped.
- `load_into` did not look for tensors that overlap, or whose elements share memory.
- A write to an address does not raise a tensor's version, so a backward pass gave a wrong gradient.
- The README's example failed on GPT-2, whose file lacks the prefix `transformer.`. The error advised leaving those tensors out of the dict, and the empty dict was then accepted.

Both now use `Filling`, which casts only among F16, BF16, F32 and F64, refuses wrappers and an empty dict, and tells autograd. Its error shows one of the release's own names, and never advises dropping a tensor.

A prefix is added only if no name matches without it, and one prefix fills every tensor. Matching name by name was rejected: it would fill `ema.w` from `w`. Changing the README's example to `model.base_model` was
rejected too, since that fails for Llama. Wrappers are refused and not filled, since a slice of one need not be a view, and its `copy_` may quantize.

`TestAStateDictIsFilledOrTheCallFails` gives one table to both calls. The cost is that a cast between integer types, which was right for small values, is refused.
