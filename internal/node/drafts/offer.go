package drafts

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Offer is a draft of this machine's own. It is safe for concurrent use.
type Offer struct {
	service *Service

	mu sync.Mutex // guards what follows
	// draft's files are replaced, and never changed, since calls may still be reading them.
	draft wire.Draft
	// wakes has a channel for each machine that is kept informed.
	wakes []chan struct{}
}

// Offer tells the followers of a name about some files, of which only Path and Draft are set. End must follow.
func (s *Service) Offer(target source.Target, files []wire.DraftFile) *Offer {
	o := &Offer{service: s, draft: wire.Draft{ID: rand.Uint64() | 1, Name: target.Repo, Tag: target.Revision, Files: files}}
	s.taker.ignore(o.draft.ID)
	o.inform(func(ctx context.Context, d wire.Draft) error {
		_, err := call.Coordinator(ctx, s.calls, &wire.OfferDraft{Draft: d})
		return err
	})
	return o
}

// AddKeeper has a machine take all the files.
func (o *Offer) AddKeeper(keeper call.Peer) {
	o.inform(func(ctx context.Context, d wire.Draft) error {
		_, err := call.Node(ctx, o.service.calls, keeper, &wire.OfferDraft{Draft: d, Take: true})
		return err
	})
}

// Done gives the real key of the file with a draft key. A zero key has its pieces dropped.
func (o *Offer) Done(draft, key source.Key) {
	o.change(func(d *wire.Draft) {
		i := slices.IndexFunc(d.Files, func(f wire.DraftFile) bool { return f.Draft == draft })
		d.Files = slices.Clone(d.Files)
		d.Files[i].Done, d.Files[i].Key = true, key
	})
}

// End says that the publish is over. It does not block.
func (o *Offer) End() {
	o.change(func(d *wire.Draft) { d.Ended = true })
	time.AfterFunc(2*draftLife, func() { o.service.taker.forget(o.draft.ID) })
}

func (o *Offer) change(apply func(*wire.Draft)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	apply(&o.draft)
	for _, wake := range o.wakes {
		signal(wake)
	}
}

// inform has send called with each state of the draft, or a later one, and now and then besides.
func (o *Offer) inform(send func(context.Context, wire.Draft) error) {
	s, wake := o.service, make(chan struct{}, 1)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.wakes = append(o.wakes, wake)
	s.spawn(func() {
		for {
			o.mu.Lock()
			d := o.draft
			o.mu.Unlock()
			wait := repeatPause
			if send(s.ctx, d) != nil {
				wait = retryPause
			}
			if d.Ended || !pause(s.ctx, wait, wake) {
				return
			}
		}
	})
}
