# An old time fooled the hub's client

Found by: an independent test of the clients.

**How it showed.** `hf download --local-dir`, then a pull of another commit there, then `hf download` again: exit 0, with the other commit's weights.

**Cause.** The client keeps a note for each file, and believes it unless the file is newer. A hard link has the time of the node's download.

**Fix.** A pull removes the client's note for a path before it places that path. Touching the link is no cure, since its user does not own it, and the store watches that time.

**Other places checked.** In the hub's cache a blob is named for its content, and has no note.

**Test.** `TestTheHubClientsNoteGoesWithTheFileThatItDescribed`.
