# Two steps of the example had one loss

Found by: CI.

2027-01-10

`TestTwoWorkersLoadWhatTwoRanksHaveTrained` failed once: the trainer printed 6.0025 for both of its last steps, and the test needs them to differ in order to tell the steps apart. The product had done nothing wrong. The test's tiny model had unseeded random weights, and the same training without Kettle gave equal losses for 1 of 300 seeds.

The model now has a seed, with which the two losses differ by 0.0056. The assertions are unchanged. More decimal places would have been the other way, but the trainer and the workers sum on different numbers of threads.
