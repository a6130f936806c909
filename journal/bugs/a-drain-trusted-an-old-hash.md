# A drain trusted an old hash

Found by: a reading of the code.

2027-01-09

**How it showed.** In a test. A machine vouched for its copy of an ordered identifier, lost it, and vouched again for a second drain.

**The cause.** A verdict was good for 10 s after its hash had ended, whoever asked.

**The fix.** The asker says how long it has waited, and no hash counts that began earlier. Keepers of published releases have such a rule already.

**The cost.** One hash and 0.1 s for each drain and identifier. The call has a new field; 0.2.0 never vouches.

**The test.** `TestAMachineVouchesOnlyByAHashThatBeganAfterItWasAsked`.
