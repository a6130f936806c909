# A slow stream stalled publishes, and no message said so

Found by: an independent test of the fix that made eviction spare streams.

2027-01-10

**How it showed.** A worker slowly streamed a cached model that nearly filled its holder. A publish that needed room on that holder exited 5 after 45 s, where b7b3db12 took 1 s, and an `add` exited 6. No message named the stream, and one blamed the holder's disk.

**Cause.** Streamed files are in use, so the room has to wait. But the reason did not reach the publish: an import said that it was hashing, and a keeper that it had stalled.

**Fix.** A request for room says that readers hold it up, and on which machines the streams are. A keeper passes that on in its reply. A publish on the holder waits for as long as that lasts, and no longer gives up after a minute.

**An attempt that was taken back.** In 48a634f1, files that no origin has waited 20 s, and then evicted what only streams used. The publish then succeeded, and a stream with room went on from the origin.
But a stream with no room failed halfway, and Kettle promises that nothing evicts what a stream is reading. A wait that says whom it is for keeps that promise, and `kettle rm` lets the operator decide otherwise.

**Cost.** A slow stream still holds up a publish on a full holder, which b7b3db12 did not. One more field in a keeper's reply.

**Tests.** `TestARequestSaysWhichStreamsHoldItsRoom`. `TestAPublishNamesTheStreamThatHoldsItsRoomAndOutlastsIt` replaces the expected failure, and also covers a keeper.
