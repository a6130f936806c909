package transfer

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/coding"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// expiredPatience is how long a pull whose presigned URL has expired waits once no caller in the site has one that works. That is
// enough for other callers to report theirs to a new coordinator.
const expiredPatience = 5 * time.Second

// wants are the files that local callers are waiting for.
type wants struct {
	loop     *coreLoop
	counters *counters
	// bases says whether a file may come as a delta.
	bases *coding.Library
	// lastLarge is when a file that may have a base was last wanted.
	lastLarge time.Time
	byKey     map[source.Key][]*Want
	// heldBack are the files whose wants are kept from the core until there is room on the disk.
	heldBack map[source.Key]*roomSearch
	// reserved counts, for each file, the prefetch jobs that keep it from being evicted.
	reserved map[source.Key]int
	// claimed reports whether a hold or a reservation of room has a file. It must not block.
	claimed func(source.Key) bool
	// streamed is as in Config.
	streamed func(source.Key) bool
	// pausedUntil says when each pause that an origin has asked for ends.
	pausedUntil map[quota]time.Time
}

// hasOrigin reports whether the file can be fetched from the origin on this want's behalf.
func (x *Want) hasOrigin() bool { return x.Location.HasOrigin() && x.expired == nil }

func newWants(l *coreLoop, t *counters, bases *coding.Library) *wants {
	return &wants{
		loop: l, counters: t, bases: bases, byKey: map[source.Key][]*Want{}, heldBack: map[source.Key]*roomSearch{}, reserved: map[source.Key]int{},
		pausedUntil: map[quota]time.Time{},
	}
}

// reserve changes the count of each file's reservations.
func (w *wants) reserve(files []source.Entry, change int) {
	for _, e := range files {
		if w.reserved[e.Key] += change; w.reserved[e.Key] == 0 {
			delete(w.reserved, e.Key)
		}
	}
}

// use is like core.Node.Use, but also counts files that are reserved, held back or claimed as wanted, and streamed ones as traded.
func (w *wants) use(key source.Key) (wanted, traded bool) {
	wanted, traded = w.loop.core.Use(key)
	return wanted || w.reserved[key] > 0 || w.heldBack[key] != nil || w.claimed(key), traded || w.streamed != nil && w.streamed(key)
}

func (w *wants) add(x *Want) {
	key := x.Location.Key
	x.route = &route{}
	if i := slices.IndexFunc(w.byKey[key], x.sameRoute); i >= 0 {
		x.route = w.byKey[key][i].route
	}
	w.byKey[key] = append(w.byKey[key], x)
	w.tell(key)
}

// tell passes a file's best want on to the core, unless it is held back.
func (w *wants) tell(key source.Key) {
	if w.heldBack[key] == nil {
		want := w.best(key).want()
		if coding.MayHaveBase(key) {
			w.lastLarge = time.Now()
		}
		want.HasBase = w.bases.HasLikelyBase(key, w.reader(key))
		w.loop.core.Want(key, want)
	}
}

// forget removes all of a file's wants.
func (w *wants) forget(key source.Key) {
	delete(w.byKey, key)
	w.endSearch(key)
	w.loop.core.Want(key, wire.Want{})
}

func (w *wants) endSearch(key source.Key) {
	if search := w.heldBack[key]; search != nil {
		search.cancel()
		delete(w.heldBack, key)
	}
}

func (w *wants) drop(x *Want) {
	key := x.Location.Key
	if !slices.Contains(w.byKey[key], x) {
		return
	}
	w.byKey[key] = slices.DeleteFunc(w.byKey[key], func(other *Want) bool { return other == x })
	if len(w.byKey[key]) == 0 {
		w.forget(key)
	} else if !x.done {
		w.retell(key)
	}
}

// retell is tell, if anybody still waits for the file.
func (w *wants) retell(key source.Key) {
	if x := w.best(key); x != nil && !x.done {
		w.tell(key)
	}
}

// expire notes that the origin refuses a want whose access is proven already, by a signature or a pin. The want stays,
// and the site gets the file from its holders, or through callers whom the origin still serves.
func (w *wants) expire(x *Want, why *errcode.Error) {
	x.expired = why
	w.retell(x.Location.Key)
}

// giveUp returns an error once a want has an expired URL and the site has had no source for expiredPatience.
// Waiting longer would be for a new URL, which only a new pull can bring. Any other wait, such as for a slow origin, may end by itself.
func (x *Want) giveUp(sourceless bool) error {
	switch {
	case x.expired == nil || !sourceless:
		x.stuckSince = time.Time{}
	case x.stuckSince.IsZero():
		x.stuckSince = time.Now()
	case time.Since(x.stuckSince) > expiredPatience:
		return x.expired
	}
	return nil
}

// companions returns a key together with the others that its pull asked for at the same time, or will ask for next.
// It returns nil if no pull wants the key any more. Later are the pull's remaining keys.
func (w *wants) companions(key source.Key) (now, later []source.Key) {
	switch x := w.best(key); {
	case x == nil:
		return nil, nil
	case x.window != nil:
		return append(slices.Clip(x.window.Now), key), x.window.Later
	default:
		return []source.Key{key}, nil
	}
}

func (x *Want) want() wire.Want {
	return wire.Want{
		Release: x.Release, Origin: x.hasOrigin(), Unranged: x.Location.Unranged, Credential: x.Credential,
		Later: x.later, Elsewhere: x.Location.Origin() != source.HubOrigin,
	}
}

// end gives a want its grant, and reports whether it was still waiting.
func (x *Want) end(g Grant) bool {
	if x.done {
		return false
	}
	x.done = true
	g.Want, g.Progress.Received = x, g.Progress.Received.Since(x.before)
	x.Granted <- g
	return true
}

// lastAsked returns the latest time at which a waiting caller asked for a file.
func (w *wants) lastAsked(key source.Key) (last time.Time) {
	for _, x := range w.byKey[key] {
		if !x.done && x.Asked.After(last) {
			last = x.Asked
		}
	}
	return last
}

// sealed hands a file that has been hashed since a certain time to the wants from before then, and reports whether later
// ones are waiting. If they are held back it does nothing, since the file is sealed again once the core has been told of them.
func (w *wants) sealed(record storage.Record, asked time.Time, path string, progress status.File) (later bool) {
	if w.heldBack[record.Key] != nil {
		return false
	}
	for _, x := range w.byKey[record.Key] {
		if !x.Asked.After(asked) {
			x.end(Grant{Record: record, Path: path, Progress: progress})
		}
		later = later || !x.done
	}
	return later
}

// Failed implements core.Host. The core hears that the file is no longer wanted when the callers drop their wants.
func (w *wants) Failed(key source.Key, why *errcode.Error) {
	var waited bool
	for _, x := range w.byKey[key] {
		if own := x.share(why); own != nil && x.end(Grant{Problem: own}) {
			waited = true
		}
	}
	if waited && key.Kind != source.Pack { // Its files are wanted next.
		w.counters.counts.FailedFiles++
	}
	if waited || personal(why) { // The core takes it that every want has ended.
		w.loop.Post(func() { w.retell(key) })
	}
}

// abandon fails a file's wants and tells the core at once, so that it does
// not try the same disk again.
func (w *wants) abandon(key source.Key, why *errcode.Error) {
	w.Failed(key, why)
	w.forget(key)
}
