# A new machine confirmed an addition that its site then denied

Found by: an independent test of b7b3db12.

2027-01-10

`add` exited 0 on a machine that had never reached its site, as behind a firewall that was not open yet. The site denied the identifier with exit 3. The shortcut for a node with no site was meant for the embedded node and a lone daemon, and also took in a daemon whose seeds name others.

Such a daemon now waits for its site for 30 s, and then exits 5 with the files kept. `TestAnAdditionOnANewMachineWaitsForItsSite` shows it. Cost: `add` on the first machine of a site whose other seeds are not up no longer succeeds at once.
