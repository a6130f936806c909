# One break, and what it cost

8 January 2027

## The problem

Several redesigns were due at once: kept files, private files, ranges, names on Raft, and who may use the origin. Each changes messages and
stored records. `internal/node` was one type with 147 methods, so they would all have met there. Code for older builds was spread over
the membership, the coordinator and five readers of records.

## What was decided

| Question | Options | Choice |
|---|---|---|
| Older messages | Speak the last protocol too; or break once | Break once, to version 4. Receivers already skipped unknown fields and kinds, so only the decoder's limits were raised: 32 fields to 256, and 8 levels to 16. |
| When to raise the folder's format | After the conversion; or before | Before, with an empty note that says what is left to do. Otherwise the old release could open a folder that is half converted. |
| A conversion that fails | Start anyway; or refuse | Refuse. A node that starts would take additions that are not yet marked for cache. A step that finds no room evicts cache first. |
| Old folders for the tests | Archives in the repository; or build the old commits | Build them. An archive loses inodes, links and times, on which those formats relied. It costs about 15 s the first time. |
| Tests of the moved listings | Move them with a shared harness; or leave them in `node` | Leave them, since most were about to be rewritten. That needs a few exported methods which only tests call. |

## Wrong guesses

- The coordinator's code for members without inventories looked dead. It was, in the product, but every unit test of leases ran in that
  mode. Their model members now report a file as a real node does, unfinished first.
- A test that needs many lookups under way was given real ones in place of a counter. It then passed with its bug put back, and a review restored it.
- A folder's record was to move into `.cache/kettle/`. [It did not](prune-only-what-a-pull-wrote.md).
- The redesigns were expected to shrink the product by some thousands of lines. They grew it from 84,000 to about 89,000. Private files broke
  even. The voters, with their recovery from untrusted disks, are larger than the registrar was, and the rules for minorities were added
  to the saved roster without replacing it.

## The main job, before and after

1e4ae05 and e39e2c3 in turn, on 32 idle AMD EPYC cores with node data on tmpfs. All runs were correct.

| Row | Measure | 1e4ae05 | e39e2c3 |
|---|---|---|---|
| `cold-60` | Worst wait / floor | 1.104 1.106 1.115 | 1.110 1.111 1.116 |
| `cold-60-kill-fetchers` | The same | 1.110 1.103 1.108 | 1.102 1.117 1.110 |
| `line-rate` | The same | 1.394 1.379 1.385 | 1.393 1.382 1.373 |
| `one-to-one` | Seconds for 4 GiB | 7.43 7.40 7.44 | 7.41 7.52 7.82 |
| `cold-60` | CPU seconds a GiB | 6.85 7.00 6.98 | 7.12 7.32 7.45 |
| `line-rate` | The same | 5.76 5.73 5.80 | 5.91 5.88 6.12 |

The waits are the same within their spread. CPU is 3 to 5% higher, and that has not been traced. libtorrent, once each, took 1.124 on
`cold-60` and 1.073 on `line-rate`. No speed work was done.
