package drafts

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// handoverPatience is how long a release's own download waits for its drafts to get their real keys.
const handoverPatience = 2 * time.Second

// taker has the drafts that this machine has heard of.
type taker struct {
	service *Service
	// turns has an element for each file that is being fetched.
	turns chan struct{}

	mu   sync.Mutex // guards byID, and the fields of its drafts and their files
	byID map[uint64]*taking
}

// taking is one draft. It is remembered for a while after its end, so that a late message does not begin it again.
type taking struct {
	name, tag string
	ctx       context.Context // It ends with the draft.
	end       context.CancelFunc
	// silence ends and forgets the draft. It is nil for this machine's own.
	silence *time.Timer
	// files has those that have been selected, by their draft keys. A file is taken once, whatever comes of that.
	files map[source.Key]*takenFile
}

type takenFile struct {
	draft source.Key
	// drafting ends when the draft key does, by way of endDrafting. Key is set by then, unless the pieces are to be dropped.
	drafting    context.Context
	endDrafting context.CancelFunc
	key         source.Key
	// handedOver is closed once nothing is stored under the draft key any more.
	handedOver chan struct{}
}

func newTaker(s *Service, filesAtOnce int) *taker {
	return &taker{service: s, turns: make(chan struct{}, filesAtOnce), byID: map[uint64]*taking{}}
}

func (t *taker) newTaking(id uint64, name, tag string) *taking {
	d := &taking{name: name, tag: tag, files: map[source.Key]*takenFile{}}
	d.ctx, d.end = context.WithCancel(t.service.ctx)
	t.byID[id] = d
	return d
}

// ignore has none of a draft's files taken, until forget is called.
func (t *taker) ignore(id uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.newTaking(id, "", "").end()
}

func (t *taker) forget(id uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if d := t.byID[id]; d != nil {
		d.end()
		delete(t.byID, id)
	}
}

// hear takes in the state of a draft, and starts on those of its files that are selected. Selects may block.
func (t *taker) hear(state wire.Draft, selects func(path string) bool) {
	fresh := slices.DeleteFunc(t.update(state), func(f wire.DraftFile) bool { return !selects(f.Path) })
	t.mu.Lock()
	defer t.mu.Unlock()
	d := t.byID[state.ID]
	if d == nil || d.ctx.Err() != nil {
		return
	}
	var files []*takenFile
	for _, offered := range fresh {
		if d.files[offered.Draft] == nil {
			f := &takenFile{draft: offered.Draft, handedOver: make(chan struct{})}
			f.drafting, f.endDrafting = context.WithCancel(d.ctx)
			f.update(offered)
			d.files[f.draft], files = f, append(files, f)
		}
	}
	if len(files) > 0 {
		t.service.spawn(func() { t.takeAll(d.ctx, state.ID, files) })
	}
}

// update is hear for the files that have been selected. It returns those others that could be.
func (t *taker) update(state wire.Draft) (unselected []wire.DraftFile) {
	t.mu.Lock()
	defer t.mu.Unlock()
	d := t.byID[state.ID]
	if d == nil {
		d = t.newTaking(state.ID, state.Name, state.Tag)
		d.silence = time.AfterFunc(draftLife, func() { t.forget(state.ID) })
	}
	if d.ctx.Err() != nil {
		return nil
	}
	d.silence.Reset(draftLife)
	for _, offered := range state.Files {
		if f := d.files[offered.Draft]; f != nil {
			f.update(offered)
		} else if dropped := offered.Done && !offered.Key.Valid(); !dropped {
			unselected = append(unselected, offered)
		}
	}
	if state.Ended {
		d.end()
		return nil
	}
	return unselected
}

// update takes in the state of the file. The caller holds the taker's mu.
func (f *takenFile) update(offered wire.DraftFile) {
	if offered.Done && f.drafting.Err() == nil {
		f.key = offered.Key
		f.endDrafting()
	}
}

// takeAll takes some files of a draft, in order, if they fit together.
func (t *taker) takeAll(ctx context.Context, id uint64, files []*takenFile) {
	keys := make([]source.Key, len(files))
	for i, f := range files {
		if keys[i] = t.keyOf(f); !keys[i].Valid() {
			keys[i] = f.draft
		}
	}
	fits := t.service.host.MakeRoom(ctx, keys) == nil
	var taking sync.WaitGroup
	defer taking.Wait()
	for _, f := range files {
		if !fits {
			close(f.handedOver)
			continue
		}
		taking.Go(func() { t.take(ctx, id, f) })
	}
}

func (t *taker) keyOf(f *takenFile) source.Key {
	t.mu.Lock()
	defer t.mu.Unlock()
	return f.key
}

// take fetches a file under its draft key, and then under its real one, until it is whole or ctx ends.
func (t *taker) take(ctx context.Context, release uint64, f *takenFile) {
	t.fetch(f.drafting, f.draft, release)
	<-f.drafting.Done()
	key := t.keyOf(f)
	t.service.host.EndDraft(f.draft, key)
	if close(f.handedOver); key.Valid() {
		t.fetch(ctx, key, release)
	}
}

func (t *taker) fetch(ctx context.Context, key source.Key, release uint64) {
	select {
	case t.turns <- struct{}{}:
		defer func() { <-t.turns }()
	case <-ctx.Done():
	}
	if ctx.Err() == nil {
		t.service.host.Fetch(ctx, key, release)
	}
}

// AwaitHandover returns once nothing of a tag is stored under draft keys. Call it before room is made for the tag's files, which would
// else count twice, and come twice. What does not get its real key in time is dropped.
func (s *Service) AwaitHandover(ctx context.Context, name, tag string) {
	patience := time.AfterFunc(handoverPatience, func() { s.taker.endDrafting(name, tag) })
	defer patience.Stop()
	for _, f := range s.taker.filesOf(name, tag) {
		if f.drafting.Err() == nil {
			signal(s.follows.hurry)
		}
		select {
		case <-f.handedOver:
		case <-ctx.Done():
		case <-s.ctx.Done():
		}
	}
}

func (t *taker) endDrafting(name, tag string) {
	for _, f := range t.filesOf(name, tag) {
		f.endDrafting()
	}
}

// filesOf returns the selected files of a tag's drafts.
func (t *taker) filesOf(name, tag string) (files []*takenFile) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, d := range t.byID {
		if d.tag == tag && strings.EqualFold(d.name, name) {
			for _, f := range d.files {
				files = append(files, f)
			}
		}
	}
	return files
}
