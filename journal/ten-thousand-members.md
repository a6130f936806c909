# Ten thousand members

2027-01-08

## The question for separate machines

On one machine, 10,000 light members joined a real coordinator and outlived two takeovers. But they shared five busy cores, pulled nothing, and made no
calls about names. So that run cannot say whether 10,000 whole daemons make one site within 60 s, take a release at its floor, or leave the
origin link idle for under 5 s when the coordinator vanishes. They need about 130 GB with their pulls, and each a share of a core.
The smallest cluster that answers it is 16 machines of 8 cores, and two of 2 cores for the seeds and the hub, so that the coordinator can be cut off alone.

The second question, on the same cluster: leaders cut a takeover from 7.4 s to 2.9 s with light members. Do they meet the three targets with whole daemons, where the flat design did not?

The third: that run's congestion, which one machine does not show, split the site between two successors, and made members leave healthy leaders. Do the cures work there?

The fourth: the third run showed leaders dismissing their groups in a takeover, and a false takeover in a cold start. With those cured, are the targets met, and do fewer leases at once help?

The fifth: with a namespace, every member also follows the coordinator's table of names, on a link that no leader carries. Does the site still hold, and how long do publishing and a pull by name take?
