package transfer

import (
	"io"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/codec"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/core/swarm"
	"github.com/kettle-swarm/kettle/internal/node/coding"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/transport"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A node sends each supplier a list of bases, the stored files against which the supplier may send deltas. Every sealed
// file changes the list, and a release of thousands of files must not resend it each time.
const (
	// A list is good for offerLife. It lasts only offerLifePerBase for each of its bases if a large file has since been
	// wanted, which may be the next step of one that was sealed a moment ago, or if a base has failed.
	offerLife        = 2 * time.Second
	offerLifePerBase = 200 * time.Microsecond
)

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
	// planned is the last request under a plan that came on each link. Such a request may wait for its piece.
	planned map[wire.Link]uint32
	// failed is when a base last failed.
	failed time.Time
}

type sentTerms struct {
	// Coding is nil while none has been sent.
	*wire.Coding
	// reviewed is when the bases were last listed, for owner.
	reviewed  time.Time
	owner     access.Owner
	reception wire.Reception
}

// peerTerms is how to code for one peer.
type peerTerms struct {
	encoder   *coding.Encoder
	rate      int64
	reception wire.Reception
	// owner is the repository whose private files the terms allow as bases. That holds only for the requests after the one in before.
	owner  access.Owner
	before uint32
}

// covers reports whether the terms apply to a request.
func (t peerTerms) covers(request uint32) bool { return t.before == 0 || int32(request-t.before) > 0 }

func newCodedLinks(library *coding.Library, w *wants, site string, wanRate int64) *codedLinks {
	return &codedLinks{
		library: library, wants: w, site: site, wanRate: wanRate,
		sent: map[wire.Link]sentTerms{}, heard: map[wire.Link]peerTerms{}, planned: map[wire.Link]uint32{},
	}
}

// AcceptCoded implements swarm.Host.
func (c *codedLinks) AcceptCoded(from wire.Link, key source.Key) {
	remote := from.Site() != c.site
	if !remote && !coding.MayHaveBase(key) {
		return
	}
	sent := c.sent[from]
	// What the peer was told for one file may name bases that must not be used for another.
	if owner := c.wants.reader(key); owner != sent.owner || c.isStale(sent) {
		terms := &wire.Coding{Owner: owner, Bases: c.library.Offer(owner)}
		if remote {
			terms.Rate = c.wanRate
		}
		needless := sent.Coding == nil && !remote && len(terms.Bases) == 0
		if sent.reviewed, sent.owner = time.Now(), owner; !needless && !sameTerms(sent.Coding, terms) {
			sent.Coding = terms
			from.Send(terms)
		}
	}
	if reception := transport.Reception(from); sent.Coding != nil && reception.Outdates(sent.reception) {
		sent.reception = reception
		from.Send(&reception)
	}
	c.sent[from] = sent
}

func (c *codedLinks) isStale(sent sentTerms) bool {
	var life time.Duration
	if sent.Coding != nil {
		life = time.Duration(len(sent.Bases)) * offerLifePerBase
	}
	if sent.reviewed.After(c.failed) && sent.reviewed.After(c.wants.lastLarge) {
		life = max(10*life, offerLife)
	}
	return time.Since(sent.reviewed) >= life
}

// sameTerms ignores the order of the bases, which every use of a file changes.
func sameTerms(old, terms *wire.Coding) bool {
	sorted := func(ids []uint64) []uint64 { return slices.Sorted(slices.Values(ids)) }
	return old != nil && old.Owner == terms.Owner && old.Rate == terms.Rate && slices.Equal(sorted(old.Bases), sorted(terms.Bases))
}

// review makes the node list its bases afresh for each link, now that one has failed.
func (c *codedLinks) review() { c.failed = time.Now() }

func (c *codedLinks) hear(link wire.Link, terms *wire.Coding) {
	heard := c.heard[link]
	if terms.Owner == (access.Owner{}) {
		heard.before = 0
	} else if terms.Owner != heard.owner {
		heard.before = c.planned[link]
	}
	heard.encoder, heard.rate, heard.owner = c.library.NewEncoder(terms, link.Site() != c.site), terms.Rate, terms.Owner
	c.heard[link] = heard
}

func (c *codedLinks) hearReception(link wire.Link, reception wire.Reception) {
	if terms, accepts := c.heard[link]; accepts {
		terms.reception = reception
		c.heard[link] = terms
	}
}

func (c *codedLinks) forget(link wire.Link) {
	delete(c.sent, link)
	delete(c.heard, link)
	delete(c.planned, link)
}

// coder returns how to code a piece for a peer. One that has not said that it can decode gets raw frames. So does
// a request from before the peer offered private bases: the size of a delta would tell its caller of their content.
func (c *codedLinks) coder(to wire.Link, piece *wire.Piece, file io.ReaderAt) transport.Coder {
	terms, accepts := c.heard[to]
	if !accepts || !terms.covers(piece.ID) {
		return transport.Coder{}
	}
	return transport.Coder{
		Append: func(blocks, chunk []byte, offset int64, effort codec.Effort) []byte {
			return terms.encoder.Append(blocks, frameOf(piece, offset, len(chunk)), file, chunk, effort)
		},
		Recall: func(blocks []byte, offset int64, length int, effort codec.Effort) []byte {
			return terms.encoder.Recall(blocks, frameOf(piece, offset, length), effort)
		},
		Ceiling:   terms.rate / uplink.MinSlots, // A site spreads its rate over at least so many leases.
		Reception: terms.reception,
	}
}

// frameOf names a part of a piece, at an offset in its file.
func frameOf(piece *wire.Piece, offset int64, length int) coding.Frame {
	return coding.Frame{Key: piece.Key, Claim: piece.Hash, Offset: offset, Length: length}
}

// decoding is what became of the coded frames of one arriving piece.
type decoding struct {
	saving swarm.Saving
	bases  []uint64 // that they were decoded with
	// deltas are to be passed on, if the piece turns out right.
	deltas map[coding.Frame]coding.Delta
}

// decode fills room from the blocks of a frame, which starts at an offset in the piece.
func (d *decoding) decode(library *coding.Library, piece *wire.Piece, room, blocks []byte, offset int64) error {
	delta, err := library.Decode(room, blocks)
	d.saving.Add(swarm.Saving{Bytes: int64(len(room) - len(blocks) - wire.CodedPrefix), Delta: len(delta.Bases) > 0})
	d.bases = append(d.bases, delta.Bases...)
	if err == nil && delta.WorthKeeping(len(room)) {
		if d.deltas == nil {
			d.deltas = map[coding.Frame]coding.Delta{}
		}
		d.deltas[frameOf(piece, piece.Key.Layout().Offset(piece.Index)+offset, len(room))] = delta.Clone()
	}
	return err
}

// keep hands the deltas to the library. The piece has matched its claim, with no byte from any other transfer.
func (d *decoding) keep(library *coding.Library) {
	for frame, delta := range d.deltas {
		library.Keep(frame, delta)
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
