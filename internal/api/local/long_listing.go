package local

import (
	"io"

	"github.com/kettle-swarm/kettle/internal/source"
)

// JSON would take seconds over the longest listings. So the files of a long one follow its message, as [source.AppendEntries] has them.

// minLongListing is the number of files from which a listing is long.
const minLongListing = 1000

// sendListing sends a listing. Apart says whether the caller takes the files of a long one after it.
func (x *exchange) sendListing(r *Resolved, apart bool) {
	files := r.Listing.Files
	if !apart || len(files) < minLongListing {
		x.tell(reply{Resolved: r})
		return
	}
	x.noteReply(reply{Resolved: r})
	short, encoded := *r, source.AppendEntries(make([]byte, 0, r.Listing.FilesBytes()*2/3), files)
	short.Listing.Files = nil
	if x.sendWith(reply{Resolved: &short, FilesLength: len(encoded)}, encoded) != nil {
		x.shutDown()
	}
}

// receiveFiles completes the listing of a reply.
func (c *call) receiveFiles(r reply) (err error) {
	if r.FilesLength == 0 {
		return nil
	} else if r.FilesLength < 0 || r.FilesLength > maxReply {
		return errUnexpected
	}
	encoded := make([]byte, r.FilesLength)
	if _, err := io.ReadFull(c.UnixConn, encoded); err != nil {
		return c.explain(err)
	}
	if r.Resolved.Listing.Files, err = source.ParseEntries(encoded); err != nil {
		return malformed(err)
	}
	return nil
}
