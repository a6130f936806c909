package ranges

import (
	"errors"
	"io"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/transport"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// serve answers a reader. A holder keeps no file open for its readers.
func (s *Service) serve(link wire.Link, m wire.Message) {
	switch m := m.(type) {
	case *wire.LayerRequest:
		s.serveSlowly(link, m.ID, func() (*wire.Hashes, error) { return s.layer(m) })
	case *wire.LeafRequest:
		s.serveSlowly(link, m.ID, func() (*wire.Hashes, error) {
			hash := func() ([]manifest.Hash, error) { return stored{Service: s, key: m.Key}.hash(m.Index) }
			leaves, err := s.hashed.start(pieceName{key: m.Key, index: m.Index}, hash).await(s.ctx)
			return &wire.Hashes{ID: m.ID, Hashes: leaves}, err
		})
	case *wire.Request:
		if s.cfg.Serving(); m.Relay {
			s.relay(link, m)
			return
		}
		s.crowds.hear(link, m.Key)
		s.world.upload(link, m, stored{s, m.Key, m.Midstates})
	case *wire.Cancel:
		s.relays.cancel(link, m.ID)
		transport.Cancel(link, m.ID)
	case *wire.Demand:
		link.Send(&wire.DemandReply{ID: m.ID, Crowded: s.crowds.add(link, m)})
	case *wire.Streaming:
		s.cfg.Readers.hear(link.Peer(), m.Keys)
	case *wire.Complaint:
		s.check(m.Key, m.Index)
	}
}

// serveSlowly answers a question that needs the disk. The link is not read while too many of those are under way.
func (s *Service) serveSlowly(link wire.Link, id uint32, answer func() (*wire.Hashes, error)) {
	if s.hashing.Acquire(s.ctx, 1) != nil {
		return
	}
	s.work(func() {
		defer s.hashing.Release(1)
		if hashes, err := answer(); err != nil {
			link.Send(&wire.Refuse{ID: id})
		} else {
			link.Send(hashes)
		}
	})
}

func (s *Service) layer(m *wire.LayerRequest) (*wire.Hashes, error) {
	if m.Starts {
		starts, err := s.starts(m.Key)
		return &wire.Hashes{ID: m.ID, Hashes: starts}, err
	}
	file, err := s.cfg.Store.Excerpt(m.Key)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// After a crash the bytes are unproven, which the reader makes up for. It cannot tell hashes that are of another file.
	record, _ := s.cfg.Store.Record(m.Key)
	if !record.Proven && !file.Vouches(record) {
		return nil, storage.ErrChanged
	}
	_ = s.cfg.Store.Touch(s.ctx, m.Key) // At worst it is evicted early.
	return &wire.Hashes{ID: m.ID, Hashes: file.Layer, Owned: s.cfg.Owns(m.Owner, m.Key), SHA256: record.SHA256}, nil
}

// check has a file verified if one of its pieces turns out to be bad on this disk.
func (s *Service) check(key source.Key, piece int) {
	s.hashed.sets.Delete(pieceName{key: key, index: piece})
	if _, busy := s.checking.LoadOrStore(key, nil); busy {
		return
	}
	s.work(func() {
		defer s.checking.Delete(key)
		file, err := s.cfg.Store.Excerpt(key)
		if err != nil {
			return
		}
		start := file.Layout.Offset(piece)
		_, err = file.Copy(io.Discard, start, start+file.Layout.Length(piece))
		file.Close()
		if _, bad := errors.AsType[*storage.BadPieceError](err); bad {
			s.cfg.Verify(s.ctx, key)
		}
	})
}

// stored is a sealed file on this disk, as a transport.Source. It is the reader that checks the bytes.
type stored struct {
	*Service
	key source.Key
	// withMidstates is set if the reader has a use for them.
	withMidstates bool
}

func (f stored) ReadChunk(offset, length int64) (chunk.Buffer, error) {
	data := chunk.Get(int(length))
	if err := f.cfg.Store.Peek(f.key, data.Bytes, offset); err != nil {
		data.Release()
		f.check(f.key, int(offset/f.key.Layout().PieceLength))
		return chunk.Buffer{}, err
	}
	return data, nil
}

func (f stored) Midstates(piece int) []byte {
	if !f.withMidstates {
		return nil
	}
	return f.cfg.Store.PeekMidstates(f.key, piece)
}

// hash returns the leaves of a piece, as the disk has it now.
func (f stored) hash(piece int) (leaves []manifest.Hash, _ error) {
	layout := f.key.Layout()
	end := layout.Offset(piece) + layout.Length(piece)
	for offset := layout.Offset(piece); offset < end; offset += layout.ChunkLength() {
		data, err := f.ReadChunk(offset, min(layout.ChunkLength(), end-offset))
		if err != nil {
			return nil, err
		}
		leaves = manifest.AppendLeaves(leaves, data.Bytes)
		data.Release()
	}
	return leaves, nil
}
