# Messages of an unknown kind stopped a trunk for good

Found by: an independent test.

In a site of 280 that mixed b7b3db12 with a build that had a new message, about 40 pulls never ended. A trunk skips the kinds of message that it does not know, and acknowledged only bundles that had items left.
Each bundle of unknown messages so took one of the sender's four places for ever, while the leader's pulses kept its members attached.

A bundle is now acknowledged if it had any item. `TestBundlesOfUnknownMessagesAreAcknowledged` fails without that.

Leaders of b7b3db12 still have the fault, so **no new kind of message may go on a session while they can be in a site**. `Allot` therefore took over the number of the message that it replaces, with a new field. `Repeat` goes only to a leader that has said that it knows it.
