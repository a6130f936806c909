# A beaten binding that stayed

Found by: a tester of the core, by reading.

2027-01-06

**How it showed.** Two machines kept the files of a publish that had lost its tag to another, for good, if its publisher had died.

**The cause.** Only the publisher ended such a binding.

**The fix.** The registrar does too, once every site has heard of the winner and has answered. Any sooner, it could end a binding that a silent site has confirmed.

**The cost.** While there is such a binding and a site is silent, each round of repair asks the whole fleet.

**Test.** `TestABeatenBindingWhosePublisherHasDiedIsEndedOnceEverySiteAnswers`.
