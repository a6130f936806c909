package ranges

import (
	"context"
	"io"
	"slices"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// partLength is the most that one request asks for. It divides the length of every piece.
	partLength = manifest.MinPieceLength
	// partsAhead is how many parts one reader has under way. All but its first count toward maxAhead, so slow clients can cost
	// the others speed, but never stop them.
	partsAhead = 32
	maxAhead   = 128
)

// part is some blocks on their way from a holder. It lies within one multiple of partLength and the next.
type part struct {
	start, end int64         // in the file
	ready      chan struct{} // closed once the rest is set
	data       chunk.Buffer
	err        error
}

// Copy writes the bytes from start up to end, and returns how many it wrote. None is written before it has been checked.
// Await waits for a channel to close, unless it returns an error to end the copy.
func (f *File) Copy(w io.Writer, start, end int64, await func(ready <-chan struct{}) error) (int64, error) {
	ctx, cancel := context.WithCancel(f.service.ctx)
	r := reader{File: f, next: start - start%manifest.BlockLength, end: min(roundUp(end, manifest.BlockLength), f.key.Size)}
	defer func() {
		for cancel(); len(r.parts) > 0; r.release() {
			<-r.parts[0].ready
		}
	}()
	at := start
	for ; at < end; r.release() {
		r.askAhead(ctx)
		p := r.parts[0]
		if err := await(p.ready); err != nil {
			return at - start, err
		} else if p.err != nil {
			return at - start, p.err
		}
		n, err := w.Write(p.data.Bytes[at-p.start : min(end, p.end)-p.start])
		if at += int64(n); err != nil {
			return at - start, err
		}
	}
	return at - start, nil
}

func roundUp(n, unit int64) int64 { return (n + unit - 1) / unit * unit }

// reader is one call of Copy.
type reader struct {
	*File
	parts     []*part
	next, end int64 // the blocks that have yet to be asked for
}

// askAhead starts as many parts as it may.
func (r *reader) askAhead(ctx context.Context) {
	layout := r.key.Layout()
	for r.next < r.end && len(r.parts) < partsAhead && (len(r.parts) == 0 || r.service.ahead.TryAcquire(1)) {
		p := &part{start: r.next, end: min(roundUp(r.next+1, partLength), r.end), ready: make(chan struct{})}
		piece := int(p.start / layout.PieceLength)
		r.leaves(piece)
		if layout.Offset(piece+1) < r.end { // A holder takes longer to hash a large piece than to send those parts.
			r.leaves(piece + 1)
		}
		r.parts, r.next = append(r.parts, p), p.end
		go func() {
			defer close(p.ready)
			p.data, p.err = r.fetch(ctx, piece, p.start-layout.Offset(piece), p.end-layout.Offset(piece))
		}()
	}
}

// release lets go of the first part, which must be ready.
func (r *reader) release() {
	r.parts[0].data.Release()
	if r.parts = r.parts[1:]; len(r.parts) > 0 {
		r.service.ahead.Release(1)
	}
}

// fetch returns the blocks of a piece from offset up to end, checked.
func (f *File) fetch(ctx context.Context, piece int, offset, end int64) (chunk.Buffer, error) {
	q := func(id uint32) wire.Message {
		return &wire.Request{ID: id, Key: f.key, Index: piece, Offset: offset, End: end % f.key.Layout().Length(piece)}
	}
	var remote bool
	r, err := f.ask(ctx, q, end-offset, func(p *peer, r reply) error {
		remote = p.site != ""
		got := manifest.AppendLeaves(make([]manifest.Hash, 0, partLength/manifest.BlockLength), r.data.Bytes)
		leaves, err := f.leaves(piece).await(ctx)
		if err != nil {
			return err
		}
		return f.judge(p, piece, slices.Equal(got, leaves[offset/manifest.BlockLength:roundUp(end, manifest.BlockLength)/manifest.BlockLength]))
	})
	f.service.cfg.Counted(int64(len(r.data.Bytes)), remote)
	return r.data, err
}

// leaves returns the checked hashes of a piece's blocks, which may have yet to come.
func (f *File) leaves(piece int) *leafSet {
	return f.service.verified.start(pieceName{f.key, piece, f.layer[piece]}, func() ([]manifest.Hash, error) {
		q := func(id uint32) wire.Message { return &wire.LeafRequest{ID: id, Key: f.key, Index: piece} }
		r, err := f.ask(f.service.ctx, q, 0, func(p *peer, r reply) error {
			return f.judge(p, piece, manifest.LeavesMatch(f.key.Layout(), piece, f.layer[piece], r.hashes))
		})
		return r.hashes, err
	})
}

// judge returns nil if what a holder has sent of a piece is right, and otherwise tells it.
func (f *File) judge(p *peer, piece int, right bool) error {
	if right {
		return nil
	}
	f.service.complain(p, &wire.Complaint{Key: f.key, Index: piece})
	return errWrong
}
