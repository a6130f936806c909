package node

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"sync"

	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/node/drafts"
	"github.com/kettle-swarm/kettle/internal/node/transfer"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file connects the node to package drafts, which moves a publish's files while they are being hashed.

const (
	// minDraftSize is the size below which a file is hashed in less time than it takes to tell other machines.
	minDraftSize = 4 << 20
	// A file is taken to be stored already if one of the latest maxSampled of its size has the same sampleLength bytes in its middle.
	sampleLength, maxSampled = 16 << 10, 256
)

// headStart is the draft of one publish. A nil one does nothing.
type headStart struct {
	node  *Node
	offer *drafts.Offer
	// files has those that are offered, by their indexes in the import. The map does not change.
	files map[int]*draftedFile

	stopChoosing context.CancelFunc
	choosing     sync.WaitGroup
	mu           sync.Mutex // guards keepers
	keepers      []wire.Addr
}

// draftedFile is used by one goroutine at a time.
type draftedFile struct {
	key source.Key
	// preview is nil once end has been called.
	preview *storage.Preview
	end     func()
}

// beginHeadStart offers the large new files of an import to the likely keepers, and to the followers of their name. It returns nil if
// there is none.
func (n *Node) beginHeadStart(ctx context.Context, target source.Target, part source.Part, plan *importPlan) *headStart {
	h := &headStart{node: n, files: map[int]*draftedFile{}}
	var offered []wire.DraftFile
	var size int64
	for _, i := range plan.largeAndNew(wire.MaxDraftFiles) {
		f := &draftedFile{key: source.Key{Kind: source.Draft, Size: plan.first[i].Size}}
		_, _ = rand.Read(f.key.Digest[:]) // It never fails.
		f.preview, f.end = n.transfer.OfferPreview(f.key)
		h.files[i], offered, size = f, append(offered, wire.DraftFile{Path: plan.files[i].Path, Draft: f.key}), size+f.key.Size
	}
	if len(offered) == 0 {
		return nil
	}
	h.offer = n.drafts.Offer(target, offered)
	ctx, h.stopChoosing = context.WithCancel(ctx)
	h.choosing.Go(func() {
		for _, addr := range n.names.LikelyKeepers(ctx, target, part, size) {
			h.offer.AddKeeper(call.Peer{Addr: addr, Site: n.cfg.Site})
			h.mu.Lock()
			h.keepers = append(h.keepers, addr)
			h.mu.Unlock()
		}
	})
	return h
}

// largeAndNew returns the indexes of the largest files, in the order in which they are imported, less those that seem to be stored.
// Other machines are likely to have those too, and would make room for them in vain.
func (p *importPlan) largeAndNew(most int) (indexes []int) {
	large := slices.DeleteFunc(p.order(), func(i int) bool { return p.first[i].Size < minDraftSize })
	if len(large) == 0 {
		return nil
	}
	large = large[:min(len(large), most)]
	store, samples := p.node.store, map[int64][][]byte{}
	stored := slices.DeleteFunc(store.SealedFiles(minDraftSize), func(r storage.Record) bool {
		return !slices.ContainsFunc(large, func(i int) bool { return p.first[i].Size == r.Key.Size })
	})
	slices.SortFunc(stored, func(a, b storage.Record) int { return cmp.Or(b.Used.Compare(a.Used), a.Key.Compare(b.Key)) })
	for _, r := range stored[:min(len(stored), maxSampled)] {
		if sample := make([]byte, sampleLength); store.Peek(r.Key, sample, r.Key.Size/2) == nil {
			samples[r.Key.Size] = append(samples[r.Key.Size], sample)
		}
	}
	return slices.DeleteFunc(large, func(i int) bool {
		size, sample := p.first[i].Size, make([]byte, sampleLength)
		return len(samples[size]) > 0 && p.files[i].use(func(f Addition) error {
			_, err := f.File.ReadAt(sample, size/2)
			return err
		}) == nil && slices.ContainsFunc(samples[size], func(other []byte) bool { return bytes.Equal(other, sample) })
	})
}

// preview returns the preview for the import of a file, if it has one. Call endPreview after that import.
func (h *headStart) preview(index int) *storage.Preview {
	if h == nil || h.files[index] == nil {
		return nil
	}
	return h.files[index].preview
}

// endPreview has a file's pieces traded under its real key from now on. With a zero key they are dropped.
func (h *headStart) endPreview(index int, key source.Key) {
	if h.preview(index) == nil {
		return
	}
	n, f := h.node, h.files[index]
	if !n.listings.Openable(key) { // It was stored before, and may be private, which its pieces under the draft key have not said.
		key = source.Key{}
	} else {
		n.loop.Post(func() { n.core.EnsureOpen(key) })
	}
	f.end()
	f.preview = nil
	h.offer.Done(f.key, key)
}

// begun returns the machines that have been asked to take the files.
func (h *headStart) begun() []wire.Addr {
	if h == nil {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.keepers)
}

// end follows the publish, whatever came of it.
func (h *headStart) end() {
	if h == nil {
		return
	}
	h.stopChoosing()
	h.choosing.Wait()
	for index := range h.files {
		h.endPreview(index, source.Key{})
	}
	h.offer.End()
}

// follow is [drafts.Service.Follow] for a target that means the latest tag of a published name. It does nothing for any other.
func (n *Node) follow(target source.Target, filter source.Filter) (stop func()) {
	if n.cfg.embedded() || target.Origin() != source.HubOrigin || !n.names.Owns(target.Repo) || !source.MeansLatest(target.Revision) {
		return func() {}
	}
	return n.drafts.Follow(target.Repo, filter)
}

// draftsHost implements drafts.Host.
type draftsHost struct{ *Node }

// MakeRoom implements drafts.Host.
func (n draftsHost) MakeRoom(ctx context.Context, files []source.Key) error {
	release, err := keptStore(n).Reserve(ctx, files, nil, nil)
	if err != nil {
		return err
	}
	release() // Each file gets its room as it is opened, under whichever key.
	var bytes int64
	for _, key := range files {
		bytes += key.Size
	}
	n.rush(len(files), bytes)
	return nil
}

// Fetch implements drafts.Host.
func (n draftsHost) Fetch(ctx context.Context, key source.Key, release uint64) {
	granted := make(chan transfer.Grant, 1)
	wants := []*transfer.Want{transfer.NewWant(transfer.Request{
		Location: source.Listing{}.Locate(source.Entry{Key: key}), Release: release, Private: true, Granted: granted,
	})}
	n.transfer.Add(transfer.Batch{Wants: wants, Window: new(transfer.Span), PullSize: key.Size})
	defer n.transfer.Drop(wants)
	select {
	case <-granted:
	case <-ctx.Done():
	}
}

// EndDraft implements drafts.Host.
func (n draftsHost) EndDraft(draft, key source.Key) {
	if key.Valid() {
		n.listings.ExpectImported([]source.Key{key})
	}
	if !n.listings.Openable(key) { // It is here already.
		key = source.Key{}
	}
	n.transfer.EndDraft(draft, key)
}

// HasLatest implements drafts.Host.
func (n draftsHost) HasLatest(name string, filter source.Filter) bool {
	files, known := n.names.LatestFiles(name)
	return known && !slices.ContainsFunc(files, func(e source.Entry) bool {
		return e.Key.Size >= minDraftSize && filter.Match(e.Path) && !n.store.IsSealed(e.Key)
	})
}

// SiteSize implements drafts.Host.
func (n draftsHost) SiteSize() int { return n.names.SiteSize() }
