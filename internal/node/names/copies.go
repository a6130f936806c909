package names

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/keep"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/published"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// copies decides which published releases this node keeps, and when it stops. Package keep does the keeping.
//
// A copy that was ever whole is given up for only two reasons: its binding has been unpublished, or two other nodes
// have just said that theirs are whole. Beside those it must be spare, unless it is drained. A drained node never says
// that, so two nodes cannot each give up their copy on the word of the other.
type copies struct {
	service *Service
	// kept has a copy for each of byKey, whose owner is the same key.
	kept      *keep.Group
	promises  *keep.Records[promise]
	proposals *keep.Records[proposalRecord]
	// wake starts a review, and gained ends the rest of watchProposals.
	wake, gained chan struct{}
	// promising is held from the decision to read, save or end a record until the disk has followed. It is taken before mu.
	promising sync.Mutex
	// mending has the copies whose promises saveMended has yet to save, in order. Promising guards it.
	mending []uint64

	mu      sync.Mutex // guards what follows, and the copies' fields; taken before Service.mu
	byKey   map[uint64]*keptCopy
	refused map[uint64]failure
	spared  []endedCopy
	// drained is set while the node is being retired. It changes only with promising held.
	drained bool
}

// keptCopy is why the node keeps one release.
type keptCopy struct {
	// binding is zero while the promise on the disk is damaged, and the table lacks the key.
	binding   wire.Binding
	proposals map[proposalID]*openProposal
	// promiseIsCurrent is set if the last promise that was saved is for this publish of the binding. SaveProblem is why the
	// last attempt to save one has failed.
	promiseIsCurrent bool
	saveProblem      error
	// relied is set if other nodes may be counting on these files.
	relied bool
	// renewed is when a node last asked for the copy, and spare since when this node has been trying to give the copy up.
	renewed, spare time.Time
}

// crowdedError is a lack of room on a node that holds some for another publish, which may yet fail.
type crowdedError struct{ error }

func (e crowdedError) Unwrap() error { return e.error }

// openCopies reads the records, and from then on their files are protected.
func openCopies(s *Service, drained bool) (*copies, error) {
	c := &copies{
		service: s, wake: s.table.changed, gained: make(chan struct{}, 1),
		byKey: map[uint64]*keptCopy{}, refused: map[uint64]failure{}, drained: drained,
	}
	c.kept = s.cfg.Keeper.NewGroup(keep.Policy{
		Isolated: true, MaxRetryPause: checkPause, Changed: c.wake,
		Remedy: "the record lists a published release, and is repaired as soon as another keeper answers",
	})
	c.promises, c.proposals = keep.NewRecords[promise](c.kept, promiseFolder), keep.NewRecords[proposalRecord](c.kept, proposalFolder)
	if err := c.load(); err != nil {
		return nil, err
	}
	c.restorePromises()
	return c, nil
}

// isUnbound reports whether the copy has been kept only for proposals so far.
func (k *keptCopy) isUnbound() bool { return k.binding.Sequence == 0 && k.binding.Name != "" }

// isPromised reports whether the disk has the promise for a copy's present binding. The caller holds mu.
func (c *copies) isPromised(key uint64, k *keptCopy) bool {
	return k.promiseIsCurrent && c.promises.Saved(key)
}

// state is what others are told of a copy. The caller holds mu.
func (c *copies) state(key uint64, k *keptCopy) wire.CopyState {
	s := c.kept.State(key)
	switch {
	case s.DiskProblem != nil:
		return wire.CopyStalled
	case s.Whole && c.isPromised(key, k):
		return wire.CopyWhole
	case s.Problem != nil || k.saveProblem != nil:
		return wire.CopyStalled
	case s.Whole && k.isProposed():
		return wire.CopyFilling
	case s.GroupIdle > stallTime || s.Idle > queueTime:
		return wire.CopyStalled
	default:
		return wire.CopyFilling
	}
}

// keep starts or renews a copy, and returns its state. It is CopyNone if the request is a proposal whose files this
// node has to be told again.
func (c *copies) keep(request wire.KeepCopy) (wire.CopyState, error) {
	b := request.Binding
	key := registry.CopyKey(b)
	defer signal(c.service.wake)
	c.kept.Look(key, retryPause) // Whoever asks is about to rely on the answer.
	if b.Sequence == 0 {         // It may have been bound without its publisher's hearing of that.
		b = asShare(cmp.Or(c.service.outcomeOf(b), b), b)
	}
	if b.Sequence > 0 {
		c.service.learn(b)
		if b, _ = c.service.binding(key); !b.Live() {
			return wire.CopyNone, errcode.New(errcode.RevisionNotFound, "%s has been unpublished meanwhile", b)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	k := c.pursue(key, true)
	refusal := c.kept.DiskProblem()
	if c.drained {
		refusal = c.errDrained()
	}
	if refusal != nil {
		if k == nil { // The coordinator then asks another node.
			c.refused[key] = failure{time.Now(), refusal}
		}
		return wire.CopyRefused, refusal
	}
	if k == nil && request.Files == nil && b.Share > 0 {
		request.Files = c.filesLocked(b.Sum) // Another share has the same list.
	}
	// A copy whose promise is damaged takes the publisher's list of files, which may be the only one left.
	if k == nil || request.Files != nil && c.kept.State(key).Files == nil {
		if state, err := c.start(key, b, request.Files); state != wire.CopyFilling {
			return state, err
		}
	}
	return c.renew(key, c.byKey[key], b, request)
}

// start begins a copy, whose files may be unknown. The state is CopyFilling if it has begun. The caller holds mu.
func (c *copies) start(key uint64, b wire.Binding, files []source.Entry) (wire.CopyState, error) {
	last := c.refused[key]
	switch age := time.Since(last.at); {
	case age < beatPause, age < refusalTime && files == nil:
		if b.Sequence == 0 { // The next publish may come after room has been made.
			delete(c.refused, key)
		}
		return wire.CopyRefused, last.err
	case files == nil && b.Sequence == 0:
		return wire.CopyNone, nil
	case files != nil && !published.Describes(files, b):
		return wire.CopyNone, errcode.New(errcode.Corrupt, "the list of files is not that of %s", b)
	}
	k := cmp.Or(c.byKey[key], &keptCopy{})
	c.byKey[key], k.binding = k, cmp.Or(k.binding, b)
	delete(c.refused, key)
	request := keep.Request{Source: c.sourceOf(key, k)}
	if files != nil {
		request.Contents = promise{b, files}.Contents()
	}
	c.kept.Ensure(key, request)
	c.kept.Touch(key)
	signal(c.gained)
	return wire.CopyFilling, nil
}

// renew is keep for a copy that the node has. B is the table's binding, or a proposal. The caller holds mu.
func (c *copies) renew(key uint64, k *keptCopy, b wire.Binding, request wire.KeepCopy) (wire.CopyState, error) {
	k.renewed = time.Now()
	s := c.kept.State(key)
	var proposal *openProposal
	if b.Sequence == 0 {
		if proposal = k.open(c.proposalOf(request)); !proposal.saved && s.Whole {
			signal(c.wake)
		}
	} else if needsNewPromise(k.binding, b) {
		k.binding, k.promiseIsCurrent = b, false
		c.kept.Touch(key)
		signal(c.wake)
	}
	switch {
	case hasFailed(s) && !k.relied: // It has failed just now, and the next request gets the refusal.
		return wire.CopyFilling, nil
	case hasFailed(s):
		return wire.CopyStalled, s.Problem
	case k.saveProblem != nil:
		return wire.CopyStalled, k.saveProblem
	case proposal != nil && proposal.problem != nil:
		return wire.CopyStalled, proposal.problem
	case !s.Whole:
		return min(c.state(key, k), wire.CopyFilling), nil
	case request.HashedWithin > 0 && !c.kept.Check(key, time.Now().Add(-request.HashedWithin)):
		if c.kept.State(key).Idle > queueTime { // To others the copy stays whole, unless damage is found.
			return wire.CopyStalled, nil
		}
		return wire.CopyFilling, nil
	case proposal == nil:
		return c.state(key, k), nil
	case proposal.saved:
		return wire.CopyWhole, nil
	case time.Since(s.Ended) > stallTime: // The disk does not take the proposal.
		return wire.CopyStalled, nil
	}
	return min(c.state(key, k), wire.CopyFilling), nil
}

// needsNewPromise reports whether a bound binding is another publish than an old one, or its confirmation. Another place in the
// order of tags needs no new promise.
func needsNewPromise(old, b wire.Binding) bool {
	samePublish := old.Nonce == b.Nonce && old.Generation == b.Generation
	return old.Sequence == 0 || !samePublish || old.Tentative != b.Tentative
}

func hasFailed(s keep.State) bool { return s.Problem != nil && !s.Fetching }

// pursue has a copy fetched again if it is not whole, and sooner if somebody has asked for it. A failed copy on which nobody relies
// becomes a refusal instead. Pursue returns nil unless the node still has the copy. The caller holds mu.
func (c *copies) pursue(key uint64, asked bool) *keptCopy {
	k, s := c.byKey[key], c.kept.State(key)
	if k == nil || s.Whole || s.Fetching {
		return k
	}
	if hasFailed(s) && !k.relied {
		c.forget(key)
		c.refused[key] = failure{s.Ended, s.Problem}
		return nil
	}
	if k.saveProblem = nil; k.binding.Name == "" {
		k.binding, _ = c.service.binding(key)
	}
	if asked && time.Since(s.Ended) >= retryPause {
		c.kept.RetryNow(key)
	}
	if k.binding.Name != "" {
		c.kept.Ensure(key, keep.Request{Source: c.sourceOf(key, k)})
	}
	return k
}

// sourceOf returns the way to get a copy's files from other machines. The caller holds mu.
func (c *copies) sourceOf(key uint64, k *keptCopy) keep.Source {
	s, b, relied := c.service, k.binding, k.relied
	return func(ctx context.Context, attempt *keep.Attempt) (err error) {
		defer func() {
			if err != nil && ctx.Err() == nil {
				s.cfg.Log.Warn("cannot keep a copy of a published release", "name", b, "error", err)
			}
		}()
		files := c.kept.State(key).Listed
		if files == nil {
			if files, err = s.filesOf(ctx, b, attempt.Waiting); err != nil {
				return err
			}
		}
		s.host.AwaitDrafts(ctx, b.Name, b.Tag)
		contents := promise{b, files}.Contents()
		fetch := func(ctx context.Context, progress func(status.File), sealed keep.Sealed) error {
			return s.host.FetchCopy(ctx, files, contents.Files, progress, sealed)
		}
		if err = attempt.Secure(ctx, contents, fetch); relied || !errcode.Is(err, errcode.NoSpace) {
			return err
		}
		// The room may be that of a tag which has just been unpublished. Without the voters, this node's table has to do.
		_ = s.agree(ctx)
		c.review(s.ctx)
		if err = attempt.Secure(ctx, contents, fetch); errcode.Is(err, errcode.NoSpace) && c.hasOtherProposals(b) {
			return crowdedError{err}
		}
		return err
	}
}

func (c *copies) hasOtherProposals(b wire.Binding) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, k := range c.byKey {
		if k.isProposed() && registry.Key(k.binding) != registry.Key(b) {
			return true
		}
	}
	return false
}

func (c *copies) errDrained() error {
	return errcode.New(errcode.Invalid, "%s is drained and keeps no releases; use another machine, "+
		"or run `kettle drain --undo` there", c.service.cfg.Self)
}

// checkUndrained fails as keep would on a machine that is drained.
func (c *copies) checkUndrained() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.drained {
		return c.errDrained()
	}
	return nil
}

// awaitProbe gives a disk that has failed the time for one more probe, since it may have recovered.
func (c *copies) awaitProbe(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, keep.ProbePause+memberTimeout)
	defer cancel()
	for c.kept.DiskProblem() != nil && ctx.Err() == nil {
		pause(ctx, retryPause, nil)
	}
}

// maintain reviews the copies until the service stops.
func (c *copies) maintain() {
	s := c.service
	for ok := true; ok; ok = pause(s.ctx, s.tick(checkPause), c.wake) {
		c.review(s.ctx)
		signal(s.wake)
	}
}

// review brings every copy into line with the table and the disk.
func (c *copies) review(ctx context.Context) {
	for c.reviewSome(ctx) && ctx.Err() == nil {
		signal(c.service.wake)
	}
}

// reviewSome is review, but ends only a batch of copies, since a new one must not wait for thousands. It reports whether more are due.
func (c *copies) reviewSome(ctx context.Context) (more bool) {
	c.promising.Lock()
	_ = c.load() // Only the first call can fail.
	c.saveMended()
	c.promising.Unlock()
	c.mu.Lock()
	keys := slices.Collect(maps.Keys(c.byKey))
	maps.DeleteFunc(c.refused, func(_ uint64, f failure) bool { return time.Since(f.at) > refusalTime })
	c.mu.Unlock()
	var batch []endedCopy
	files := 0
	for _, key := range keys {
		b, bound := c.service.binding(key)
		if bound && !b.Live() {
			if more = len(batch) >= maxDiscards || files >= maxDiscardedFiles; more {
				c.saveProposals(key)
				continue
			}
			// The unpublish is saved first, or a restart would find the tag published and the files gone. But a full disk
			// takes nothing until they are gone, and then a restart has to hear of it from the other nodes.
			_ = c.service.save(c.service.ctx)
		}
		if ended := c.settle(key, b); ended != nil {
			batch, files = append(batch, *ended), files+len(ended.files)
		}
		c.saveProposals(key)
	}
	c.discard(ctx, batch)
	return more
}

// settle saves the promise for a copy that needs one, and ends a copy that has no proposal left and is unpublished or was never
// bound. It returns the copy if its files should now be removed. B is the table's binding, if any; a later one brings another call.
func (c *copies) settle(key uint64, b wire.Binding) (ended *endedCopy) {
	c.promising.Lock()
	defer c.promising.Unlock()
	c.mu.Lock()
	k := c.pursue(key, false)
	now, bound := c.service.binding(key)
	if k == nil || now != b {
		c.mu.Unlock()
		return nil
	}
	c.endBoundProposals(k)
	s, live := c.kept.State(key), bound && b.Live()
	unwanted := !live && !k.isProposed() && (bound || k.isUnbound())
	awaitsConfirmation := b.Tentative && k.isProposed()
	lacksPromise := s.Whole && !c.isPromised(key, k)
	switch {
	case unwanted:
		c.forget(key)
		if bound && (k.relied || !k.isUnbound()) {
			ended = &endedCopy{b, s.Files, time.Now()}
		}
		defer c.retract(key)
	case live && lacksPromise && !awaitsConfirmation && !slices.Contains(c.mending, key):
		relied := k.relied
		k.binding, k.relied = b, true
		c.mu.Unlock()
		err := c.savePromise(key, promise{b, s.Listed})
		if err == nil {
			c.service.host.Promised(c.service.ctx, s.Listed, s.Files)
		}
		defer c.service.host.KeptChanged()
		c.mu.Lock()
		k.promiseIsCurrent, k.relied, k.saveProblem = err == nil && k.binding == b, relied || err == nil, err
	}
	c.mu.Unlock()
	return ended
}

// forget stops protecting a copy. The caller holds mu.
func (c *copies) forget(key uint64) {
	c.kept.Release(key)
	delete(c.byKey, key)
}

// retract removes the receipts of a copy that has been forgotten, and the records of all such copies. The caller holds promising.
func (c *copies) retract(key uint64) {
	c.removeReceipts(key)
	c.kept.Erase()
	c.service.host.KeptChanged()
}

// giveUp ends a copy if spare, which is called with mu held, says so.
func (c *copies) giveUp(key uint64, spare func(*keptCopy) bool) {
	c.promising.Lock()
	defer c.promising.Unlock()
	c.mu.Lock()
	k := c.byKey[key]
	if k == nil || !spare(k) {
		c.mu.Unlock()
		return
	}
	c.forget(key)
	b := k.binding
	c.mu.Unlock()
	c.service.cfg.Log.Info("giving up a spare copy of a published release", "name", b)
	c.retract(key)
	signal(c.service.wake)
}

// report describes the node's copies, and says which wanted releases it has the files of without keeping them. It says
// that beside a refusal or a stall, since another node can then fetch them from this one.
func (c *copies) report() wire.Keeper {
	s := c.service
	node := s.asKeeper()
	node.Spot = s.cfg.Spot
	said := map[uint64]bool{}
	c.mu.Lock()
	for key, k := range c.byKey {
		if !k.relied && c.pursue(key, false) == nil { // It has become a refusal.
			continue
		}
		node.Bytes += c.kept.State(key).Size
		state := c.state(key, k)
		node.Copies = append(node.Copies, wire.Copy{Key: key, State: state})
		said[key] = state != wire.CopyStalled
	}
	for key := range c.refused {
		node.Copies = append(node.Copies, wire.Copy{Key: key, State: wire.CopyRefused})
	}
	c.mu.Unlock()
	for _, key := range s.finds.found() {
		if !said[key] {
			node.Copies = append(node.Copies, wire.Copy{Key: key, State: wire.CopyCached})
		}
	}
	slices.SortStableFunc(node.Copies, func(a, b wire.Copy) int { return cmp.Compare(a.Key, b.Key) })
	return node
}

// asKeeper returns where this node is.
func (s *Service) asKeeper() wire.Keeper {
	return wire.Keeper{Addr: s.cfg.Self, Site: s.cfg.Site, Rack: s.cfg.Rack}
}

// mayRelyOn reports whether a copy on another machine is as safe as one on this. The coordinator may not know that this one is lasting.
func (s *Service) mayRelyOn(other wire.Keeper) bool {
	return registry.StandsIn(other, wire.Keeper{Spot: s.cfg.Spot})
}

// cached reports whether the store has all of a release or a share. The endpoint sends an empty file without storing it.
func (s *Service) cached(b wire.Binding) bool {
	files := s.localFiles(b.Sum)
	return files != nil && s.host.Has(slices.DeleteFunc(slices.Clone(filesOfShare(b, files)), func(e source.Entry) bool { return e.Key.Size == 0 }))
}

// files returns the list with a sum, if some copy has it.
func (c *copies) files(sum manifest.Hash) []source.Entry {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.filesLocked(sum)
}

func (c *copies) filesLocked(sum manifest.Hash) []source.Entry {
	for key, k := range c.byKey {
		if k.binding.Sum != sum {
			continue
		}
		if files := c.kept.State(key).Listed; files != nil {
			return files
		}
	}
	return nil
}

func sizeOf(files []source.Entry) (size int64) {
	for _, e := range files {
		size += e.Key.Size
	}
	return size
}
