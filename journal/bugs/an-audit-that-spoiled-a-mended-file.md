# An audit that spoiled a mended file

Found by: CI, on a busy machine.

2027-01-09

**How it showed.** Two callers wanted one file, and one's repository had served a wrong piece. The repair should cost a sixteenth of a copy. It took 4.19 copies and 47 s.
With a second added to each `fsync`, by `strace`, it fails every time.

**Cause.** The first audit replaced the piece and returned. Sealing then took three seconds, and the coordinator waits two before it grants another audit. That one went by the other caller's repository,
as a second opinion should. It found every piece different, unsealed the file, and filled it with the wrong bytes. A large file can take that long to seal on any machine.

**Fix.** An audit first tries to seal the file, and ends if that works. It also drops no piece of a sealed file, since peers can mend one during an audit. A longer wait at the coordinator would only have moved the limit.

**Other places checked.** An ordinary lease writes no piece that is held. A repair from a peer begins only while the file is doubted, and takes the hashes of a sealed copy.

**Cost.** An audit of a file with a git hash or a checksum reads it once more from the disk.

**Tests.** The two cases of `TestAudit` that begin "leaves alone", and `TestAnotherCallersWrongBytesCostAboutOneMoreCopy`.
