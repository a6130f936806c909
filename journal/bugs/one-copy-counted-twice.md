# One copy counted twice

Found by: the independent review of 068da50.

2027-01-05

Someone on the network, with no key, forwarded a publisher's connections to its second keeper back to the publisher. It asked
itself to keep the release, heard "whole", and exited 0 with one copy. TLS shows only that the peer has the fleet key, and the
address in the peer's greeting was never compared with the one dialled. The same trick could have doubled any vote.

Each request about names now says which node it is for, and any other hangs up. A request for a whole other site names none. It costs nothing.

The first fix had the transport refuse every link whose greeting differs. That broke seeds behind a virtual address or a load balancer, which
are only asked who coordinates. Elsewhere a node is counted by the link that it opens, on which it states its own address.

`TestAConnectionThatLeadsBackToThePublisherMakesNoSecondCopy` shows it.
