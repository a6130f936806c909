package transfer

import (
	"io"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/node/coding"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/transport"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// offerLife is how long a node waits before it sends a peer a new list of bases, the stored files against which the
// peer may send deltas. Every sealed file changes the list, and a release of thousands of files must not resend it each
// time.
const offerLife = 10 * time.Second

// codedLinks tracks, for each link, what its two ends have told each other about the compressed and delta-coded frames
// that they accept.
type codedLinks struct {
	// library is safe for concurrent use.
	library *coding.Library
	wants   *wants
	site    string
	wanRate int64
	// sent are the terms that this node last sent on a link, and heard those that it last got.
	sent  map[wire.Link]sentTerms
	heard map[wire.Link]peerTerms
	// changed is when a pull last began, or a base last failed.
	changed time.Time
}

type sentTerms struct {
	*wire.Coding
	at time.Time
}

// peerTerms is how to code for one peer.
type peerTerms struct {
	encoder *coding.Encoder
	rate    int64
}

func newCodedLinks(library *coding.Library, w *wants, site string, wanRate int64) *codedLinks {
	return &codedLinks{
		library: library, wants: w, site: site, wanRate: wanRate,
		sent: map[wire.Link]sentTerms{}, heard: map[wire.Link]peerTerms{},
	}
}

// AcceptCoded implements swarm.Host.
func (c *codedLinks) AcceptCoded(from wire.Link, key source.Key) {
	terms := &wire.Coding{Owner: c.wants.reader(key)}
	last := c.sent[from]
	current := last.at.After(c.changed) && time.Since(last.at) < offerLife
	if current && last.Owner == terms.Owner {
		return
	}
	if from.Site() != c.site {
		terms.Rate = c.wanRate
	}
	terms.Bases = c.library.Offer(terms.Owner)
	if last.Coding == nil || last.Owner != terms.Owner || !slices.Equal(last.Bases, terms.Bases) {
		from.Send(terms)
	}
	c.sent[from] = sentTerms{Coding: terms, at: time.Now()}
}

// review makes the node recompute its list of bases before the next request on each link.
func (c *codedLinks) review() { c.changed = time.Now() }

func (c *codedLinks) hear(link wire.Link, terms *wire.Coding) {
	c.heard[link] = peerTerms{encoder: c.library.NewEncoder(terms), rate: terms.Rate}
}

func (c *codedLinks) forget(link wire.Link) {
	delete(c.sent, link)
	delete(c.heard, link)
}

// coder returns how to code a file for a peer. One that has not said that it can decode gets raw frames.
func (c *codedLinks) coder(to wire.Link, key source.Key, file io.ReaderAt) transport.Coder {
	terms, accepts := c.heard[to]
	if !accepts {
		return transport.Coder{}
	}
	return transport.Coder{
		Append: func(frame, chunk []byte, offset int64) []byte {
			return terms.encoder.Append(frame, key, file, chunk, offset)
		},
		Ceiling: terms.rate / uplink.MinSlots, // A site spreads its rate over at least so many leases.
	}
}

// reader returns the private repository that granted access to every caller who waits for a file. It returns zero if
// the file is public, or if the callers got access through different repositories.
func (w *wants) reader(key source.Key) access.Owner {
	waiting := w.byKey[key]
	if len(waiting) == 0 || slices.ContainsFunc(waiting, func(x *Want) bool { return x.Owner != waiting[0].Owner }) {
		return access.Owner{}
	}
	return waiting[0].Owner
}

func (s *openFiles) isPrivate(key source.Key) bool { return len(s.private.Owners(key)) > 0 }
