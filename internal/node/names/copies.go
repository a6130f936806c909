package names

import (
	"cmp"
	"context"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/published"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// copies are the published releases that this node keeps. A promise is the record on disk that the node keeps one.
//
// A copy that was ever whole is given up for only two reasons: its binding has been unpublished, or two other nodes
// have just said that theirs are whole. Beside those it must be spare, unless it is drained. A drained node never says
// that, so two nodes cannot each give up their copy on the word of the other.
type copies struct {
	service *Service
	wake    chan struct{}
	// gained ends the rest of watch.
	gained chan struct{}
	// rechecks has a value for each copy from the disk that is being checked.
	rechecks chan struct{}
	// promising orders the writing and the removal of promises. It is taken before mu.
	promising sync.Mutex

	mu      sync.Mutex // guards what follows, and the copies' fields; taken before Service.mu
	byKey   map[uint64]*keptCopy
	refused map[uint64]failure
	spared  []endedCopy
	// moved is when any copy last got further. Copies share the node's link and disk, and so may wait for each other.
	moved time.Time
	// drained is set while the node is being retired. It changes only with promising held.
	drained bool
	disk    diskHealth
}

// keptCopy is one release that the node keeps, or is getting in order to.
type keptCopy struct {
	// binding is zero if the promise on the disk is damaged, and files is nil until the list has been found.
	binding wire.Binding
	files   []source.Entry
	keys    map[source.Key]bool // an index of files, made on first use
	// promised is set while the disk has the promise, and proposedOnDisk while it may have a list of proposals.
	promised, proposedOnDisk bool
	proposals                map[published.Proposal]*openProposal
	// inherited is set if the promise was made by an earlier process. relied is set if other nodes may be counting on
	// these files.
	inherited, relied bool
	renewed           time.Time
	// spare is since when the node has been trying to give the copy up.
	spare time.Time

	cancel  context.CancelFunc // is set while the files are being fetched or checked
	intact  func() bool        // is set while they are whole
	checked time.Time
	hashed  time.Time // Decay changes nothing that intact sees.
	moved   time.Time // when it last got further, or was asked to
	problem error
}

// crowdedError is a lack of room on a node that holds some for another publish, which may yet fail.
type crowdedError struct{ error }

func (e crowdedError) Unwrap() error { return e.error }

func newCopies(s *Service, promises map[uint64]published.Promise, drained bool) *copies {
	c := &copies{
		service: s, wake: s.table.changed, gained: make(chan struct{}, 1), rechecks: make(chan struct{}, maxRechecks),
		byKey: map[uint64]*keptCopy{}, refused: map[uint64]failure{}, moved: time.Now(), drained: drained,
	}
	for key, p := range promises {
		c.byKey[key] = &keptCopy{binding: p.Binding, files: p.Files, promised: p.Files != nil, inherited: true, relied: true}
	}
	return c
}

// isUnbound reports whether the copy has been kept only for proposals so far.
func (k *keptCopy) isUnbound() bool { return k.binding.Sequence == 0 && k.binding.Name != "" }

// has reports whether the copy has a file. The caller holds mu.
func (k *keptCopy) has(key source.Key) bool {
	if k.keys == nil && k.files != nil {
		k.keys = make(map[source.Key]bool, len(k.files))
		for _, e := range k.files {
			k.keys[e.Key] = true
		}
	}
	return k.keys[key]
}

// state is what others are told of a copy. The caller holds mu.
func (c *copies) state(k *keptCopy) wire.CopyState {
	switch {
	case c.disk.problem() != nil:
		return wire.CopyStalled
	case k.intact != nil && k.promised:
		return wire.CopyWhole
	case k.intact != nil && k.isProposed() && k.problem == nil:
		return wire.CopyFilling
	case k.problem != nil || time.Since(c.moved) > stallTime || !k.moved.IsZero() && time.Since(k.moved) > queueTime:
		return wire.CopyStalled
	default:
		return wire.CopyFilling
	}
}

// keep starts or renews a copy, and returns its state. It is CopyNone if the request is a proposal whose files this
// node has to be told again.
func (c *copies) keep(request wire.KeepCopy) (wire.CopyState, error) {
	b := request.Binding
	key := registry.Key(b)
	defer signal(c.service.wake)
	c.inspect(key, retryPause) // Whoever asks is about to rely on the answer.
	if b.Sequence == 0 {       // It may have been bound without its publisher's hearing of that.
		b = cmp.Or(c.service.outcomeOf(b), b)
	}
	if b.Sequence > 0 {
		c.service.learn(b)
		if b, _ = c.service.binding(key); !b.Live() {
			return wire.CopyNone, errcode.New(errcode.RevisionNotFound, "%s has been unpublished meanwhile", b)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	k := c.byKey[key]
	refusal := c.disk.problem()
	if c.drained {
		refusal = c.errDrained()
	}
	if refusal != nil {
		if k == nil { // The coordinator then asks another node.
			c.refused[key] = failure{time.Now(), refusal}
		}
		return wire.CopyRefused, refusal
	}
	// A copy whose promise is damaged starts over with the publisher's list of files, which may be the only one left.
	damaged := k != nil && k.inherited && k.files == nil && request.Files != nil
	if k == nil || damaged {
		if last := c.refused[key]; time.Since(last.at) < refusalTime && (request.Files == nil || time.Since(last.at) < beatPause) {
			if b.Sequence == 0 { // The next publish may come after room has been made.
				delete(c.refused, key)
			}
			return wire.CopyRefused, last.err
		}
		if request.Files == nil && b.Sequence == 0 {
			return wire.CopyNone, nil
		}
		if request.Files != nil && !published.Describes(request.Files, b) {
			return wire.CopyNone, errcode.New(errcode.Corrupt, "the list of files is not that of %s", b)
		}
		c.forget(key)
		k = &keptCopy{binding: b, files: request.Files, relied: damaged}
		c.byKey[key] = k
		c.moved = time.Now()
		delete(c.refused, key)
		c.fill(key, k, false)
		signal(c.gained)
	}
	return c.renew(key, k, b, request)
}

// renew is keep for a copy that the node has. B is the table's binding, or a proposal. The caller holds mu.
func (c *copies) renew(key uint64, k *keptCopy, b wire.Binding, request wire.KeepCopy) (wire.CopyState, error) {
	k.renewed = time.Now()
	var proposal *openProposal
	if b.Sequence == 0 {
		if proposal = k.open(c.proposalOf(request)); !proposal.saved && k.intact != nil {
			signal(c.wake)
		}
	}
	// Another publish needs a new promise, and so does a confirmation. Another place in the order does not.
	old := k.binding
	if b.Sequence > 0 && (old.Sequence == 0 || old.Nonce != b.Nonce || old.Generation != b.Generation || old.Tentative != b.Tentative) {
		c.moved, k.moved = time.Now(), time.Now()
		k.binding = b
		k.promised = false
		signal(c.wake)
	}
	if k.problem != nil && k.cancel == nil {
		return wire.CopyStalled, k.problem
	}
	if proposal != nil && proposal.problem != nil {
		return wire.CopyStalled, proposal.problem
	}
	if k.intact != nil && request.HashedWithin > 0 && time.Since(k.hashed) > request.HashedWithin {
		return c.hashAgain(key, k), nil
	}
	switch {
	case proposal == nil:
		return c.state(k), nil
	case proposal.saved && k.intact != nil:
		return wire.CopyWhole, nil
	case k.intact != nil && time.Since(k.hashed) > stallTime: // Its disk does not take the proposal.
		return wire.CopyStalled, nil
	}
	return min(c.state(k), wire.CopyFilling), nil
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

// hashAgain checks a copy that seems whole, and returns its state for whoever awaits that. To others it stays whole
// unless damage is found. The caller holds mu.
func (c *copies) hashAgain(key uint64, k *keptCopy) wire.CopyState {
	if k.cancel == nil {
		c.fill(key, k, false)
	}
	if !k.moved.IsZero() && time.Since(k.moved) > queueTime {
		return wire.CopyStalled
	}
	return wire.CopyFilling
}

// fill starts to fetch or check a copy's files. It is unasked if nobody waits for that. The caller holds mu.
func (c *copies) fill(key uint64, k *keptCopy, unasked bool) {
	ctx, cancel := context.WithCancel(c.service.ctx)
	k.cancel = cancel
	k.moved = time.Time{} // Its wait for a turn to be checked is no stall.
	binding, files, relied := k.binding, k.files, k.relied
	c.service.spawn(func() {
		defer signal(c.wake)
		defer cancel()
		var intact func() bool
		var err error
		if files == nil {
			c.advance(k)
			files, err = c.service.filesOf(ctx, binding, func(string) {})
			c.mu.Lock()
			k.files = files
			c.mu.Unlock()
		}
		if err == nil {
			intact, err = c.secure(ctx, k, files, unasked)
		}
		if errcode.Is(err, errcode.NoSpace) && files != nil && !relied { // The room may be that of a tag which has just been unpublished.
			_ = c.service.agree(ctx) // Without the voters, this node's table has to do.
			c.review(c.service.ctx)
			intact, err = c.secure(ctx, k, files, unasked)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		k.cancel = nil
		k.intact = intact
		k.problem = err
		k.checked, k.hashed = time.Now(), time.Now()
		if err == nil || ctx.Err() != nil {
			return
		}
		c.service.cfg.Log.Warn("cannot keep a copy of a published release", "name", binding, "error", err)
		if !k.relied && c.byKey[key] == k {
			delete(c.byKey, key)
			if errcode.Is(err, errcode.NoSpace) && slices.ContainsFunc(slices.Collect(maps.Values(c.byKey)), (*keptCopy).isProposed) {
				err = crowdedError{err}
			}
			c.refused[key] = failure{time.Now(), err}
		}
	})
}

// secure is Host.Secure. The copies that are checked unasked take turns, unless they lack files and may have to
// wait for other machines.
func (c *copies) secure(ctx context.Context, k *keptCopy, files []source.Entry, unasked bool,
) (intact func() bool, _ error) {
	if unasked && c.service.host.Has(files) {
		select {
		case c.rechecks <- struct{}{}:
			release := sync.OnceFunc(func() { <-c.rechecks })
			defer release()
			defer time.AfterFunc(stallTime, release).Stop() // One that has turned out damaged must not hold up the rest.
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	c.advance(k)
	return c.service.host.Secure(ctx, files, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.moved, k.moved = time.Now(), time.Now()
	})
}

// advance starts a copy's own clock anew.
func (c *copies) advance(k *keptCopy) {
	c.mu.Lock()
	defer c.mu.Unlock()
	k.moved = time.Now()
}

// maintain looks after the copies until the service stops.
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
	c.mu.Lock()
	keys := slices.Collect(maps.Keys(c.byKey))
	maps.DeleteFunc(c.refused, func(_ uint64, f failure) bool { return time.Since(f.at) > refusalTime })
	c.mu.Unlock()
	var batch []endedCopy
	files := 0
	for _, key := range keys {
		c.reread(key)
		c.inspect(key, checkPause)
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

// watch probes the disk and ends abandoned proposals, for as long as there is any copy. Either may take long, so it waits for neither.
func (c *copies) watch() {
	s := c.service
	var probing, ending atomic.Bool
	start := func(underWay *atomic.Bool, work func()) {
		if !underWay.Swap(true) {
			s.spawn(func() {
				defer underWay.Store(false)
				work()
			})
		}
	}
	for pause(s.ctx, checkPause, nil) {
		c.mu.Lock()
		idle := len(c.byKey) == 0 && c.disk.problem() == nil
		c.mu.Unlock()
		start(&probing, c.probeDisk)
		if start(&ending, c.endAbandoned); idle {
			pause(s.ctx, namespaceLife, c.gained)
		}
	}
}

// reread tries again to read a promise that could not be read as the node started. It may have the only list of the files.
func (c *copies) reread(key uint64) {
	unread := func() *keptCopy {
		if k := c.byKey[key]; k != nil && k.inherited && k.files == nil {
			return k
		}
		return nil
	}
	c.mu.Lock()
	k := unread()
	c.mu.Unlock()
	if k == nil {
		return
	}
	if p := c.service.folder.ReadPromise(key); p.Files != nil {
		c.service.learn(p.Binding)
		c.mu.Lock()
		defer c.mu.Unlock()
		if unread() == k {
			k.binding, k.files = p.Binding, p.Files
		}
	}
}

// inspect has a copy fetched again if its files have changed or gone, or if the last attempt failed, and has it
// hashed if that is due. It does nothing if the last look was less than maxAge ago, for each filesPerLook.
func (c *copies) inspect(key uint64, maxAge time.Duration) {
	b, bound := c.service.binding(key)
	c.mu.Lock()
	k := c.byKey[key]
	if k == nil || k.cancel != nil && k.intact == nil || time.Since(k.checked) < maxAge*time.Duration(1+len(k.files)/filesPerLook) {
		c.mu.Unlock()
		return
	}
	intact := k.intact
	c.mu.Unlock()
	sound := intact != nil && intact()
	_, err := os.Stat(c.service.folder.PromisePath(key))

	c.mu.Lock()
	defer c.mu.Unlock()
	k.promised = k.promised && err == nil
	if k.binding.Name == "" && bound {
		k.binding = b
	}
	starting := k.inherited && k.checked.IsZero()
	if sound {
		k.checked = time.Now()
	} else {
		k.intact = nil
	}
	idle := k.cancel == nil && k.binding.Name != "" && c.byKey[key] == k
	if idle && (!sound || time.Since(k.hashed) > scrubPause) {
		c.fill(key, k, starting || sound)
	}
}

// settle writes the promise for a copy that needs one, and ends a copy that has no proposal left and is unpublished or was never
// bound. It returns the copy if its files should now be removed. B is the table's binding, if any; a later one brings another call.
func (c *copies) settle(key uint64, b wire.Binding) (ended *endedCopy) {
	c.promising.Lock()
	defer c.promising.Unlock()
	c.mu.Lock()
	k := c.byKey[key]
	if k != nil {
		c.endBoundProposals(k)
	}
	now, bound := c.service.binding(key)
	switch live := bound && b.Live(); {
	case k == nil || now != b:
	case !live && !k.isProposed() && (bound || k.isUnbound()):
		c.forget(key)
		if bound && (k.relied || !k.isUnbound()) {
			ended = &endedCopy{b, k.files}
		}
		onDisk := k.relied
		c.mu.Unlock()
		if onDisk {
			c.retract(key)
		}
		return ended
	case live && !k.promised && k.intact != nil && (!b.Tentative || !k.isProposed()):
		relied := k.relied
		k.binding, k.relied = b, true
		c.moved, k.moved = time.Now(), time.Now()
		promise := published.Promise{Binding: b, Files: k.files}
		c.mu.Unlock()
		err := c.service.host.WithRoom(c.service.ctx, len(promise.Files), func() error { return c.service.folder.Promise(key, promise) })
		defer c.service.host.KeptChanged()
		c.mu.Lock()
		k.promised, k.relied = err == nil && k.binding == b, relied || err == nil
		k.problem = err
	}
	c.mu.Unlock()
	return nil
}

// forget stops protecting a copy. The caller holds mu.
func (c *copies) forget(key uint64) {
	if k := c.byKey[key]; k != nil && k.cancel != nil {
		k.cancel()
	}
	delete(c.byKey, key)
}

// retract removes a promise from the disk. The caller holds promising.
func (c *copies) retract(key uint64) {
	defer c.service.host.KeptChanged()
	if err := cmp.Or(c.service.folder.Withdraw(key), c.service.folder.Retract(key)); err != nil {
		c.service.cfg.Log.Warn("cannot give up a published release; it is tried again after a restart", "error", err)
	}
}

// trim gives up a copy if enough other nodes say, to this one and now, that theirs are whole. The files stay until they
// are evicted.
func (c *copies) trim(ctx context.Context, order wire.TrimCopy) error {
	s := c.service
	b, bound := s.binding(order.Key)
	if !bound {
		return nil
	}
	if order.Stalled {
		c.giveUp(order.Key, func(k *keptCopy) bool {
			// One that has been asked about lately may be a publisher's or a drain's.
			yields := !k.relied && c.state(k) == wire.CopyStalled && time.Since(k.renewed) > callTimeout
			if yields {
				c.refused[order.Key] = failure{time.Now(), errStalled}
			}
			return yields
		})
		return nil
	}
	began := time.Now()
	since := c.spareSince(order.Key)
	confirmed := map[wire.Addr]wire.Keeper{}
	for _, other := range order.Others {
		reply, err := ask(ctx, s, peerOf(other), relyOn(b, since), memberTimeout)
		if err != nil {
			return err
		}
		if reply.Copy == wire.CopyWhole && other.Addr != s.cfg.Self {
			confirmed[other.Addr] = other
		}
	}
	var homes []string
	s.read(func(t *registry.Table) { homes = t.Homes(order.Key) })
	self := s.asKeeper()
	self.Makeshift = s.cfg.Spot
	spare := order.Spot || registry.Spare(order.Key, self, slices.Collect(maps.Values(confirmed)), homes)
	c.giveUp(order.Key, func(k *keptCopy) bool {
		// A node that has asked about this copy meanwhile may be draining, and counting on it. A stalled copy may go
		// whatever its rank, unless a moment ago it was whole and others may have counted on it.
		return len(confirmed) >= registry.Copies && k.renewed.Before(began) && !k.isProposed() &&
			(spare || c.state(k) == wire.CopyStalled && time.Since(k.renewed) > callTimeout)
	})
	return nil
}

// spareSince returns when the present series of orders to trim a copy began. The others' hashes may outlast one order.
func (c *copies) spareSince(key uint64) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	k := c.byKey[key]
	if k == nil {
		return time.Time{}
	}
	if time.Since(k.spare) > trimLife {
		k.spare = time.Now()
	}
	return k.spare
}

// relyOn returns the request to keep a copy, for a task that began at some time and counts on it.
func relyOn(b wire.Binding, began time.Time) *wire.KeepCopy {
	return &wire.KeepCopy{Binding: b, HashedWithin: max(time.Since(began), 1)}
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
		node.Bytes += sizeOf(k.files)
		state := c.state(k)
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

// cached reports whether the store has all of a release. The endpoint sends an empty file without storing it.
func (s *Service) cached(b wire.Binding) bool {
	files := s.localFiles(b.Sum)
	return files != nil && s.host.Has(slices.DeleteFunc(slices.Clone(files), func(e source.Entry) bool { return e.Key.Size == 0 }))
}

// files returns the list with a sum, if some copy has it.
func (c *copies) files(sum manifest.Hash) []source.Entry {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, k := range c.byKey {
		if k.binding.Sum == sum && k.files != nil {
			return k.files
		}
	}
	return nil
}

// includes reports whether a copy has a file, or might, since its promise is damaged.
func (c *copies) includes(key source.Key) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, k := range c.byKey {
		if k.files == nil && k.inherited || k.has(key) {
			return true
		}
	}
	return false
}

func (c *copies) releases() (releases []inventory.Release, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for key, k := range c.byKey {
		if k.files == nil && k.inherited {
			return nil, errcode.New(errcode.Disk, "nothing is removed while %s is damaged, because it lists a published "+
				"release; it is repaired as soon as another keeper answers", c.service.folder.PromisePath(key))
		}
		r := inventory.NewRelease(source.Listing{Repo: k.binding.Name, Commit: k.binding.Commit(), Files: k.files},
			[]string{k.binding.Tag}, k.binding.ID)
		r.Published, r.Promised = true, k.relied
		releases = append(releases, r)
	}
	return releases, nil
}

func sizeOf(files []source.Entry) (size int64) {
	for _, e := range files {
		size += e.Key.Size
	}
	return size
}
