# A drain that ignored pins

Found by: the independent review of 068da50.

2027-01-05

`drain` exited 0, "you may wipe this machine", on the only machine with a pinned release that the hub had deleted, or that had been
added by hand. It looked only at published names.

It now hands over what is published, and then exits 2 and names every pin whose content is not published. Asking the hub would show
only that it has the release today, which is what a pin guards against. Counting another machine's pin would let two machines that
drain together each count on the other. The cost is that an operator must unpin before retiring a machine.

`TestADrainFailsWhileAnythingButAPublishedReleaseIsPinned` shows it.
