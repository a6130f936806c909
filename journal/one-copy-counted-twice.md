# One copy counted twice

2027-01-05

Someone on the network, with no key, forwarded a publisher's connections to its second keeper back to the publisher. It asked
itself to keep the release, heard "whole", and exited 0 with one copy. TLS shows only that the peer has the fleet key, and the
address in the peer's greeting was never compared with the one dialled. The same trick could have doubled any vote.

The dialler now ends such a link before it sends anything, for every purpose. The cost is that an address in `--join` or
`--remote` must be the node's own `--listen`, and not a forwarded port. Nodes pass those addresses on, so that had never fully worked.

`TestAConnectionThatIsForwardedToAnotherNodeCarriesNothing` shows it.
