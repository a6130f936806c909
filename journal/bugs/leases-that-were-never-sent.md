# Pulls waited for a silent machine that had nothing

Found by: a test that failed on starved cores, and the simulation.

2027-01-09

**How it shows.** `TestAKeyIsChangedWithoutRestarts` failed 2 of 23 runs, with twenty daemons under the race detector on each core. The pulls waited for the machine that never gets the new key, and the test's `--dead-after` is an hour.
That machine had asked for nothing. [The earlier guess](a-fault-that-came-too-late.md) was that it had fetched two pieces as a helper, but these runs lacked 64 and 22 pieces in a row.

**The causes**, as far as the logs and the missing pieces show them. The starved site changed its coordinator many times while that machine was silent.

- In one run only the last five pieces were still fetched, which is what an unknown budget allows. So a successor had no copy of the latest term's budget.
- In the other, the pieces after the missing ones were fetched. So those were counted as paid. A copy of the budget does not say to whom a piece was leased, or whether the lease was ever sent. It stays paid until every member has reported.

The second needs no busy machine. Leases pile up unsent while a silent replica fails to confirm them. If the coordinator stops within that second, a simulated pull of 60 small files takes 63 s,
and ends with 18 pieces that had never been leased.

**No fix was tried.** A coordinator that resigns could take its drafts back, but its sessions are closed by then, and a successor adds up all copies. A cure for a crash too needs the fetcher of each lease in the copy.

**The test.** `TestLeasesThatWereNeverSentHoldUpNoPull` is expected to fail.
