package local

import (
	"context"
	"os"
	"path/filepath"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/hold"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// maxHeldCopy is the size above which a hold links even a text file, such as a dataset's. Smaller ones get an inode of
// their own, as in any delivery, since root can write to them and many repositories have the same.
const maxHeldCopy = 64 << 20

func isHeldByLink(e source.Entry) bool { return IsWeights(e) || e.Key.Size > maxHeldCopy }

// Holder is a Node that keeps folders of its own for callers.
type Holder interface {
	Holds() *hold.Set
}

// Hold is a read-only folder of the node's.
type Hold struct {
	// Folder is absolute. The node sends it relative to the data folder.
	Folder string `json:"folder"`
	// Lock is set for a job. The hold lasts until it is closed.
	Lock *os.File `json:"-"`
}

// volumesRequest asks for the names of all volumes, after ending one if End is set.
type volumesRequest struct {
	End string `json:"end,omitempty"`
	// Describe names a volume whose hold the reply is to have.
	Describe string `json:"describe,omitempty"`
	// Mounts, unless it is nil, has every mount point of every hold, by the hold's ID.
	Mounts map[string][]string `json:"mounts,omitzero"`
}

type volumesReply struct {
	Names     []string    `json:"names"`
	Described hold.Volume `json:"described,omitzero"`
}

// Hold has the node put the files at the given indexes of the listing, which must ascend, into a folder of its own.
// It calls placed once for each. If that fails, the folder is not kept.
func (p *Pull) Hold(want []int, terms hold.Terms, update func(status.File), placed func(Sealed) error) (Hold, error) {
	p.call.tell(request{Want: p.indexes(want), Hold: &terms, NoLinks: true, Bundles: true}, nil)
	for left := len(want); ; {
		r, file, err := p.call.next()
		switch {
		case err != nil:
			return Hold{}, err
		case r.Progress != nil:
			update(*r.Progress)
		case r.Sealed != nil:
			closeIfAny(file)
			return Hold{}, errUnexpected
		case r.Placed != nil, r.Bundle != nil && r.Bundle.Placed:
			files, err := p.placedFiles(r, want, terms)
			for i := 0; i < len(files) && err == nil; i++ {
				err = placed(files[i])
			}
			if err != nil {
				return Hold{}, err
			}
			if left -= len(files); left == 0 {
				p.call.tell(request{Keep: true}, nil)
			}
		case r.Held != nil:
			folder, err := filepath.Abs(filepath.Join(p.data, r.Held.Folder))
			return Hold{Folder: folder, Lock: file}, err
		}
	}
}

// placedFiles returns the files that a reply says are in the hold.
func (p *Pull) placedFiles(r reply, want []int, terms hold.Terms) ([]Sealed, error) {
	if r.Placed != nil {
		return []Sealed{*r.Placed}, nil
	}
	b, err := p.receiveBundle(r.Bundle, want)
	for i := 0; i < len(b.Files) && terms.Job; i++ {
		b.Files[i].Layer = []manifest.Hash{b.Files[i].Root}
	}
	return b.Files, err
}

// Volumes returns the names of the volumes that have holds. Only root and the daemon's user may ask. Unless mounts is
// nil, it is for [hold.Set.RestoreVolumes].
func (c Client) Volumes(ctx context.Context, mounts map[string][]string) ([]string, error) {
	r, err := c.ask(ctx, request{Volumes: &volumesRequest{Mounts: mounts}})
	if err != nil || r.Volumes == nil {
		return nil, err
	}
	return r.Volumes.Names, nil
}

// HeldVolume is [hold.Set.Volume], with an absolute folder. Only root and the daemon's user may ask.
func (c Client) HeldVolume(ctx context.Context, name string) (hold.Volume, error) {
	r, err := c.ask(ctx, request{Volumes: &volumesRequest{Describe: name}})
	if err != nil || r.Volumes == nil {
		return hold.Volume{}, err
	}
	held := r.Volumes.Described
	held.Folder, err = filepath.Abs(filepath.Join(c.Data, held.Folder))
	return held, err
}

// EndVolume ends the holds of a volume that is no longer mounted. Only root and the daemon's user may.
func (c Client) EndVolume(ctx context.Context, name string) error {
	_, err := c.ask(ctx, request{Volumes: &volumesRequest{End: name}})
	return err
}

// ReportStuck tells the node that the caller is a watcher which cannot store its next version. That holds until the call returns,
// which it does only when ctx ends or the node goes.
func (c Client) ReportStuck(ctx context.Context) error {
	_, err := c.ask(ctx, request{Stuck: true})
	return err
}

func (x *exchange) countStuck(ctx context.Context) error {
	holds, err := x.holdsFor(false)
	if err == nil {
		defer holds.CountStuckWatcher(x.fromOperator())()
		<-ctx.Done()
	}
	return err
}

// holdsFor returns the node's holds. Volumes are for operators: they never expire, and their files are shared with
// pins and each other on the caller's word that the mount is read-only.
func (x *exchange) holdsFor(volume bool) (*hold.Set, error) {
	node, ok := x.node.(Holder)
	if !ok {
		return nil, errUnexpected
	}
	if volume && !x.fromOperator() {
		return nil, errcode.New(errcode.Denied, "only root and the daemon's own user may manage volumes, or use --mount")
	}
	return node.Holds(), nil
}

func (x *exchange) hold(ctx context.Context, l source.Listing, want []source.Entry, terms hold.Terms,
	makeRoom func(copies []source.Entry) error, fetch fetcher,
) error {
	holds, err := x.holdsFor(terms.ReadOnlyMount())
	if err != nil {
		return err
	}
	uid, err := x.user()
	if err != nil {
		return err
	}
	draft, err := holds.Begin(ctx, uid, l, want, terms)
	if err != nil {
		return err
	}
	// The draft is closed before the reply, so that a job which ends at once leaves nothing held.
	var held Hold
	copies := without(want, func(e source.Entry) bool { return isHeldByLink(e) && !draft.WillCopy(e.Key) || draft.Has(e) })
	if err = makeRoom(copies); err == nil {
		held, err = x.fill(ctx, draft, want, fetch)
	}
	draft.Close()
	if err != nil {
		return err
	}
	defer closeIfAny(held.Lock)
	return x.send(reply{Held: &held}, held.Lock)
}

func (x *exchange) fill(ctx context.Context, draft *hold.Draft, want []source.Entry, fetch fetcher) (held Hold, err error) {
	putting, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	err = fetch(func(s Sealed, path string) (err error) {
		entry := s.Entry
		entry.Root = s.Root
		if s.NoHandoff, err = draft.Put(putting, entry, path, s.Version, s.ID, isHeldByLink(entry)); err != nil {
			fail(err)
			return context.Cause(putting)
		}
		s.Layer = draft.Layer(s.Entry.Key, s.Root)
		return x.send(reply{Placed: &s}, nil)
	}, func(indexes []int, records []storage.Record, contents [][]byte) error {
		files := make([]source.Entry, len(indexes))
		for i, index := range indexes {
			files[i] = want[index]
		}
		if err := draft.PutSmall(putting, files, records, contents); err != nil {
			fail(err)
			return context.Cause(putting)
		}
		placed := newBundleReply(indexes, records)
		placed.Placed = true
		return x.send(reply{Bundle: placed}, nil)
	})
	if err != nil {
		return Hold{}, err
	}
	r, err := x.next(ctx)
	closeIfAny(r.file)
	if err != nil {
		return Hold{}, err
	}
	if !r.Keep {
		return Hold{}, errUnexpected
	}
	held.Folder, held.Lock, err = draft.Keep(ctx)
	return held, err
}

func (x *exchange) volumes(r volumesRequest) error {
	holds, err := x.holdsFor(true)
	if err == nil && r.End != "" {
		err = holds.EndVolume(r.End)
	}
	if err == nil && r.Mounts != nil {
		err = holds.RestoreVolumes(r.Mounts)
	}
	if err != nil {
		return err
	}
	answer := volumesReply{Names: holds.Volumes()}
	if r.Describe != "" {
		answer.Described = holds.Volume(r.Describe)
	}
	return x.send(reply{Volumes: &answer}, nil)
}
