# A command from the past

Found by: the independent review of 068da50.

2027-01-05

A fleet `rm` and an `unpin` ended well across a change of coordinator. A minute later the frozen coordinator woke, delivered its copies
of them, and undid a later `prefetch` and `pin`. A command never expired, and a machine remembered what it had done for only a minute.

A machine now answers a command that would change its store with a stamp: its daemon's run, and the time on its own clock. It acts only if
the issuer has sent back one that is under ten seconds old, and checks that after any wait for the store, just before it acts. The issuer's
repeats keep the stamp fresh. An issuer that gives up first waits until its stamps have run out. A deadline on the issuer's clock
would have needed clocks that agree.

It costs one more round trip, and up to ten seconds more before a machine that fell silent midway is reported. After Ctrl-C a command
can still take effect for ten seconds. `TestACommandThatHasEndedIsNeverCarriedOutLater` shows it.
