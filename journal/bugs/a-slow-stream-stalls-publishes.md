# A slow stream stalls publishes

Found by: an independent test. It is still open, and b7b3db12 does not have it.

2027-01-10

A worker slowly streamed a cached model that nearly filled its holder. A publish that needed room on that holder exited 5 after 45 s, where b7b3db12 took 1 s. No message named the stream, and one blamed the holder's disk.

**Cause.** Since eviction spares streamed files, they count as traded, and `freeFromReaders` never overrules the readers of an origin's file. `ErrReadByPeers` does not reach the publish's reason.

**No fix has been tried.** The publish could name the readers, and room for a kept copy could overrule such streams after `roomPatience`.

**Test.** `TestAPublishGetsTheRoomOfAStreamedCacheOrSaysWhoHasIt`, which is expected to fail. It covers a publish on the holder.
