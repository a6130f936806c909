# A hold and a step of the clock

Found by: the recorded check of the promises

**How it showed.** `kettle path --hold 1h`, and then the machine's clock was set two hours forward, as NTP does after a start in local time. The folder
was deleted within two seconds.

**Cause.** A hold's end was a time of day, so that it would outlast the daemon.

**Fix.** The record also has the boot's identifier, and the uptime at which the hold ends. Within that boot, only those count, and the time of day is
corrected from them. At first the time of day carried a hold over a reboot. But a machine that starts two hours fast looks just like one that was off for two
hours. So time that cannot be proven no longer counts: what is left is saved every hour, and after a reboot the hold has that again.

A tester of this fix moved the uptime too, by starting the node in a time namespace. That offset is now taken off.

**Cost.** Three more fields in the record, and a save every hour. A reboot lengthens a hold by the time since its last save, which is
up to its whole length if no node was running.

**Tests.** `TestAHoldOutlastsANodeInAnotherTimeNamespace`,
`TestAStepOfTheWallClockDoesNotEndAHold` and `TestAHoldOutlastsARestartOfItsMachineWhateverTheClockThenSays`.
