# A holder on its way back

Found by: the independent review of 068da50, and again by a search of the simulation.

**How it showed.** In the simulation, with deep queues on thin links, a file cost up to 1.47 copies. Its holder was cut off for just over
`--dead-after`, and rightly given up. When the cut healed, its port was so congested that it needed 14 s to rejoin, and the site fetched its pieces meanwhile.

**Cause.** A dead member counted for nothing until it had joined again, although its machine accepted the coordinator's probes at once.

**Fix.** From the first such probe, the pieces that the site has lost of its files in use count as paid again, until the member has joined or
`--dead-after` has passed. Pieces that were never fetched are not held up. It applies only to a member that died in silence, and `kettle give-up` ends it.

**Cost.** Those pulls can wait one more `--dead-after`, if a dead machine comes back and its daemon never answers.

**Test.** `TestACongestedHolderThatIsBackCostsNoCopy`.
