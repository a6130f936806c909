# A volume needed room for its record

Found by: an independent test of the fix.

2027-01-09

No volume mounted while the disk under the driver's socket was full, because the driver saves a record of each mount there. It now logs that, removes any earlier record, and mounts.
The cost is that such a volume counts as new after a reboot, and a repeated call for it is not compared with the first.

`TestAVolumeMountsThoughItsRecordCannotBeWritten` shows it.
