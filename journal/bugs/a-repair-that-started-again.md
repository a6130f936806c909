# A repair that started again

Found by: somebody who worked on the fixes; who it was is not recorded.

**How it showed.** Under repeated faults, one flipped bit in piece 9 of 18 cost 1.44 extra copies: the file was compared with the origin
from its start three times.

**The cause.** How far the audit had come was known only to its auditor and in the coordinator's memory. It was lost when both were disturbed,
and also whenever the file stopped counting as doubted for a moment.

**The fix.** That position is part of the file's account, which the replicas keep. It is cleared when the file is sealed. An audit still goes
round the whole file if it must, so a wrong position costs only bytes. The replicas' message has one more field.

**Test.** `TestARepairResumesThoughItsAuditorAndItsCoordinatorAreLost`.
