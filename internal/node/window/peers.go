package window

import (
	"context"
	"errors"
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
)

// ErrAbsent means that the window lacks a piece, and will not fetch it for a peer.
var ErrAbsent = errors.New("the piece is not in memory")

// Prepare returns once a piece that a peer has asked for is present. A piece that is absent is fetched if a local reader will need it
// anyway, or if the caller has found it popular. A peer never takes the room of a piece that is unread.
func (w *Window) Prepare(ctx context.Context, from Source, index int, popular bool) error {
	name := from.Name(index)
	w.mu.Lock()
	defer w.mu.Unlock()
	e := w.want(from, name)
	piece, err := w.await(ctx, e, func() error {
		planned := slices.ContainsFunc(w.plans, func(p *Plan) bool { return p.pending[name] != nil })
		hasRoom := w.wanted+name.length() <= w.capacity*3/4
		if !hasRoom || !planned && !popular || !w.start(e, true) {
			return ErrAbsent
		}
		return nil
	})
	piece.Release()
	w.unwant(e)
	return err
}

// Peek returns a piece that is present, which the caller must release. So an upload to a slow peer ties up no memory between its chunks.
func (w *Window) Peek(name Name) (Piece, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	e := w.entries[name]
	if e == nil || e.shelf == nil {
		return Piece{}, ErrAbsent
	}
	e.piece.Retain()
	return e.piece, nil
}

// Has reports whether a piece is present.
func (w *Window) Has(name Name) bool {
	piece, err := w.Peek(name)
	piece.Release()
	return err == nil
}

// Expects reports whether some reader has said which pieces of a file it will read, and has yet to close the file.
func (w *Window) Expects(key source.Key) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(w.plans, func(p *Plan) bool { return p.files[key] })
}
