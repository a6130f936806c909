# Two waits that keep the origin bound

Found by: a review of the promises.

2027-01-09

Both stay. Each was removed in the simulation, which made its test pass and broke promise 3.

| Wait | Tried | Schedule | As it is | With the change |
|---|---|---|---|---|
| For a silent holder (`TestASilentHolderStopsNoPullWhileTheOriginWorks`) | Its pieces are free after 10 s | The holder is cut off for 25 s | 24.6 s, 1.25 copies | 11.4 s, 2.00 |
| Of under a third of a site (`TestUnderAThirdOfASiteGoesOnWithoutTheOperator`) | Any group goes on after `--give-up-after` | 16 machines are cut into pairs for 115 s | 112 s, 1.00 | 30 s, 8.00 |

**The cause** of both is that those who wait see the same in a cut as after a loss.
