package node

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/coding"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// expiredPatience is how long a pull whose presigned URL has expired waits for the site to make progress. That is
// enough to try other callers' URLs, even across a change of coordinator.
const expiredPatience = 5 * time.Second

// wants are the files that local callers are waiting for.
type wants struct {
	loop     *coreLoop
	counters *counters
	// bases says whether a file may come as a delta. It is set last, since it needs the store.
	bases *coding.Library
	byKey map[source.Key][]*want
	// heldBack are the files whose wants are kept from the core until there is room on the disk.
	heldBack map[source.Key]*roomSearch
	// reserved counts, for each file, the prefetch jobs that keep it from being evicted.
	reserved map[source.Key]int
	// claimed reports whether a hold or a reservation of room has a file. It must not block.
	claimed func(source.Key) bool
	// pausedUntil says when each pause that an origin has asked for ends.
	pausedUntil map[quota]time.Time
}

// want is one caller's request for one file. The file stays open until the want is dropped.
type want struct {
	location source.Location
	token    string
	// credential stands for the token in messages; see [wire.Want].
	credential uint64
	release    uint64
	later      uint64 // as in [wire.Want]
	pullSize   int64  // of all the files of its pull
	private    bool
	// pinned is set if the caller's access rests on a pin, and not on the hub's word.
	pinned bool
	// owner is the hub's repository that granted the caller access, if that is a private one.
	owner access.Owner
	// source is the repository or server that listed the file, private or not.
	source access.Owner
	// asked is when the want was made. The file is hashed after that, unless it is zero because the caller checks each
	// piece as it reads it.
	asked time.Time
	// before is what had been received of the file when the want was made.
	before status.Bytes
	// turn belongs to the want's pull.
	turn turn
	// window is that of the want's pull, as it is now.
	window *pullSpan
	// granted gets exactly one grant, and has room for it.
	granted chan<- grant
	done    bool
	// route is shared with the file's other wants that would make the same requests.
	route *route
	// expired is the origin's refusal of a presigned URL that it had accepted, or of a pinned release. Only peers can
	// then supply the file, and stuckSince is when the site began to wait for pieces that none of them can get.
	expired    *errcode.Error
	stuckSince time.Time
}

// pullSpan is the keys that a pull needs room for together, and those that it will ask for later. The slices are shared,
// and never changed.
type pullSpan struct{ now, later []source.Key }

// hasOrigin reports whether the file can be fetched from the origin on this want's behalf.
func (x *want) hasOrigin() bool { return x.location.HasOrigin() && x.expired == nil }

// grant is how a want ended: with a sealed file, or with a problem.
type grant struct {
	want     *want
	record   storage.Record
	path     string
	progress status.File
	problem  *errcode.Error
}

func newWants(l *coreLoop, t *counters) *wants {
	return &wants{
		loop: l, counters: t, byKey: map[source.Key][]*want{}, heldBack: map[source.Key]*roomSearch{}, reserved: map[source.Key]int{},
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

// use is like core.Node.Use, but also counts files that are reserved, held back or claimed as wanted.
func (w *wants) use(key source.Key) (wanted, traded bool) {
	wanted, traded = w.loop.core.Use(key)
	return wanted || w.reserved[key] > 0 || w.heldBack[key] != nil || w.claimed(key), traded
}

func (w *wants) add(x *want) {
	key := x.location.Key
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

func (w *wants) drop(x *want) {
	key := x.location.Key
	if !slices.Contains(w.byKey[key], x) {
		return
	}
	w.byKey[key] = slices.DeleteFunc(w.byKey[key], func(other *want) bool { return other == x })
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
func (w *wants) expire(x *want, why *errcode.Error) {
	x.expired = why
	w.retell(x.location.Key)
}

// giveUp returns an error once a want has an expired URL and the site has been unable to go on for expiredPatience.
// Waiting longer would be for a new URL, which only a new pull can bring.
func (x *want) giveUp(waiting bool) error {
	switch {
	case x.expired == nil || !waiting:
		x.stuckSince = time.Time{}
	case x.stuckSince.IsZero():
		x.stuckSince = time.Now()
	case time.Since(x.stuckSince) > expiredPatience:
		return x.expired
	}
	return nil
}

// credentialOf shortens a token's fingerprint to the number that wants and returns carry.
func credentialOf(q wire.Question) uint64 { return binary.BigEndian.Uint64(q.Credential[:]) | 1 }

// companions returns a key together with the others that its pull asked for at the same time, or will ask for next.
// It returns nil if no pull wants the key any more. Later are the pull's remaining keys.
func (w *wants) companions(key source.Key) (now, later []source.Key) {
	switch x := w.best(key); {
	case x == nil:
		return nil, nil
	case x.window != nil:
		return append(slices.Clip(x.window.now), key), x.window.later
	default:
		return []source.Key{key}, nil
	}
}

func (x *want) want() wire.Want {
	return wire.Want{
		Release: x.release, Origin: x.hasOrigin(), Unranged: x.location.Unranged, Credential: x.credential,
		Later: x.later, Elsewhere: x.location.Origin() != source.HubOrigin,
	}
}

// end gives a want its grant, and reports whether it was still waiting.
func (x *want) end(g grant) bool {
	if x.done {
		return false
	}
	x.done = true
	g.want = x
	x.granted <- g
	return true
}

// lastAsked returns the latest time at which a waiting caller asked for a file.
func (w *wants) lastAsked(key source.Key) (last time.Time) {
	for _, x := range w.byKey[key] {
		if !x.done && x.asked.After(last) {
			last = x.asked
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
		if !x.asked.After(asked) {
			x.end(grant{record: record, path: path, progress: progress})
		}
		later = later || !x.done
	}
	return later
}

// Failed implements core.Host. The core hears that the file is no longer wanted when the callers drop their wants.
func (w *wants) Failed(key source.Key, why *errcode.Error) {
	var waited bool
	for _, x := range w.byKey[key] {
		if own := x.share(why); own != nil && x.end(grant{problem: own}) {
			waited = true
		}
	}
	if waited {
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
