# An upgrade from 0.2.0 excused a machine that was off

Found by: an independent test of b7b3db12.

2027-01-10

After the upgrade, `pin --all` exited 0 without a lasting machine that was off, and `rm --all` denied its addition. That release's roster does not say which machines last, and the conversion took silence for spot. A first fix changed the conversion of version 2 rosters, and the report's script still failed: 0.2.0 and 0.3.0 both write version 3, so only the store's format tells them apart. Before format 4, silence now counts as lasting, so the commands exit 5 until the machine is back or given up. A roster that an earlier release has converted keeps the wrong kind until the machine returns.

`TestAMachineThatWasAwayBeforeRostersHadKindsCountsAsLasting` shows it.
