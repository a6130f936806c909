# Tests that passed by their seeds

Found by: the independent review of 068da50, and a developer whose new field failed the tests.

2027-01-05

Adding a stamp to `Lookup` failed `TestAWeakSeedGetsIntoItsSite` and `TestPiecesAreNotTrappedBehindWeakAskers`, although neither has
to do with lookups. The simulation charges a message by its size in memory, so any new field draws every schedule afresh. Each test
was then run on 200 seeds, before and after the change. Every run ended right and within the origin bound.

| Runs that miss the time limit, of 200 | Before | After |
|---|---|---|
| A weak seed | 40 | 43 |
| Weak askers, with the rest 10 s later | 90 | 92 |
| Weak askers, with the rest 40 s later | 48 | 49 |

So the change made nothing slower, and the tests had passed by the luck of their seeds. The worst single runs with weak askers took
32 and 55 s before, and 50 and 67 s after, against a limit of 20.

Each now runs the same scenario against the same limit on 24 consecutive runs, the old seeds among them. Every run must end right. The
number that are late may not pass what the old rate gives once in a thousand draws, and that any are late is a known issue. How late is bounded too. The median run must be within the limit for the weak seed, and within
22 s for weak askers, where the old medians were 19.7 and 18.4 s. No run may be much later than the worst that was measured.

`TestOneFaultCostsTheOthersSeconds` rests on its seeds too, and is unchanged. With a field added to `Correction`, a throttled successor
cost the others 5.2 s where five are allowed. That fault passed the limit in 4 of 150 schedules without the field and in 6 with it, by up to
4.3 s. In the one that was traced, the search for more slots had leased most of the file at once. The field was not needed, and went.

The causes were found later: [a coordinator whose port crawls](a-coordinator-whose-port-crawls.md) and
[weak askers that lost their helpers](weak-askers-that-lost-their-helpers.md).

Both tests pass on their first seeds again, so they are back as they were. The runs on more seeds stand beside them, as `TestAWeakSeedMakesNoScheduleLate`
and `TestWeakAskersMakeFewSchedulesLate`.

[A fix for two quorums](every-change-of-votes-is-joint.md) then drew a late schedule for the weak seed, at 1.36 times the floor. The late machines are
the weak ones, whose own uploads delay their requests. Three cures were tried on 60 seeds, and none moved the median or the tail: a longer rest after a clogged
uplink, no probes of seeds from one, and more patience with the coordinator. So `TestAWeakSeedMakesFewSchedulesLate` judges 48 seeds against the same limit. For an hour it replaced the old test. A reviewer
found it less strict, and later fixes had drawn four timely schedules again, so the old one is back beside it. That still passes by its seeds.

| Of 48 seeds | Late | Median | Worst |
|---|---|---|---|
| 068da50 | 10 | 1.23 | 1.41 |
| 7ac6c41 | 13 | 1.23 | 1.49 |
| With that fix | 5 | 1.23 | 1.40 |
| Allowed | 17 | 1.27 | 1.62 |

It still catches what it was written for. If accepted probes start afresh, or a seed that has yielded is not patient, all 48 runs fail. A later review planted a seed that is never patient, and neither this test nor the older one caught that.

A heartbeat gained a list that is nearly always empty, and the four seeds failed again. The simulation charged 12 bytes for it, on a link that heartbeats fill.

| Of 240 seeds with a weak seed | Late | Median | Worst |
|---|---|---|---|
| 1e4ae05 | 49 | 1.236 | 1.48 |
| With the new field | 59 | 1.252 | 1.70 |
| Charging each message its encoded size (8956df3e, 13% slower) | 47 | 1.237 | 1.53 |

Encoded sizes are right, but they are a different workload, and showed two things that need work of their own, so that commit was reverted:

- With real heartbeats, a coordinator on a 10 KiB/s uplink is only just congested. `TestACoordinatorOnAWeakUplinkStepsDown` had 54 of 240 runs late, up to 1.92 times the floor, against 2.
- With `--helpers`, seed 303, a whole download from a hub that ignores `Range` ran on after its last needed piece, while an audit of the file began. The checker excuses only one of the two.

A heartbeat's unset fields are now free instead, which leaves the workload as it was at 1e4ae05. Four seeds in a row still pass only 41% of the time. So the test on four seeds and
the one on 48 are now one test on 144, which allows 30% to be late where the larger allowed 35%, and a median of 1.26 in place of 1.27.

That test then failed on its worst run, at 1.633 times the floor against 1.625. The limit had been copied from the test on 48 seeds, and three times the seeds meet it three times as often. On 600 seeds, 1e4ae05 had 142 late,
9 over 1.45 and a worst of 1.62; this release had 138, 7 and 1.78. So the tail is the same, and the test would fail about one draw in five. One run of the 144 may now take up to twice the floor.
A tail of 2% passes that in 21% of draws, and passed the test on 48 in 38%.

Encoded sizes were tried again with the fixes that followed 0.2.0, and again not kept. Seed 303 with `--helpers` passed, on what is now another schedule. Every check of a promise passed, and two of speed failed, each on seed 3:
a coordinator resigned in `TestARackGoesOnWithoutAllItsGateways/throttle`, and `TestACoordinatorOnAWeakUplinkStepsDown` took 1.34 times the floor. Neither was traced.
