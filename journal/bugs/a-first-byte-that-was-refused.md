# A first byte that was refused

Found by: a tester of the clients, on real daemons.

**How it showed.** Somebody read the end of a file by its branch, and the branch moved. For a week `@huggingface/hub` could not download the file on that machine, nor vLLM read its header.

**The cause.** They begin with `bytes=0-0` and `bytes=0-100000`. Any range was taken to be able to complete another version's tail.

**The fix.** The ledger notes where each version's earliest range began. A head that ends before that leaves a gap, so it is sent.

**The cost.** A few more writes for each file that is read by ranges. Pages of an earlier build do not say, and refuse as before.

**The test.** `TestAHeadThatCompletesNothingIsSent`.
