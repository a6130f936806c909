# No room where there was

Found by: a tester of the clients, on real daemons

**How it showed.** Every pull to ramfs, or to a tmpfs without a size, exited 6 with "0 B free". So did a pull into a cache with room for a file once, of a
repository that has it under two names.

**Cause.** A filesystem that states no size reports no free blocks either. And the room was counted by name, though the cache has one blob for equal files.

**Fix.** No size means no known limit, for the node's own disk too. Each blob is counted once.

**Cost.** None.

**Test.** `TestAPullIsNotRefusedRoomThatIsThere`.
