# Names inside sessions

2027-01-08

## Questions for separate machines

On eight cores, 1,200 daemons with a namespace and a standing order behave, but their own handshakes use up the processors. So one machine cannot say:

1. Does a site of 10,000 with a namespace now join, publish and change its coordinator as fast as one without?
2. Why do members leave their leaders during a mass join? None did here.
3. Why was one machine's share of a release ten seconds late?

The first cluster's machines were saturated by 625 daemons each. With half as many on each:

4. Do a release and a takeover meet their targets?
5. Does the site now recover when four fifths are lost and replaced?
