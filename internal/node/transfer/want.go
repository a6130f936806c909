package transfer

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// Request says which file a caller wants, and how to fetch it from the origin on that caller's behalf.
type Request struct {
	Location source.Location
	// Packed is where the origin has the files of a pack, in the order of its table.
	Packed []source.Location
	Token  string
	// Credential stands for the token in messages, and Release for the pull; see [wire.Want].
	Credential, Release uint64
	// Private is set if the file's name must be hidden from other users.
	Private bool
	// Pinned is set if the caller's access rests on a pin, and not on the hub's word.
	Pinned bool
	// Owner is the hub's repository that granted the caller access, if that is a private one.
	Owner access.Owner
	// Source is the repository or server that listed the file, private or not.
	Source access.Owner
	// Asked is when the caller asked. The file is hashed after that time. Asked is zero if the caller checks each piece as it reads.
	Asked time.Time
	// Granted gets exactly one grant, and must have room for it.
	Granted chan<- Grant
}

// Want is a request that is under way. The file stays open until the want is dropped. The request never changes, and the loop
// owns the other fields from the call of [Service.Add].
type Want struct {
	Request

	later    uint64 // as in [Batch]
	pullSize int64  // as in [Batch]
	// window is the current window of the want's pull.
	window *Span
	// before is what had been received of the file when the want was added.
	before status.Bytes
	// done is set once the grant has been sent.
	done bool
	// route is shared with the file's other wants that would make the same requests.
	route *route
	// expired is the origin's refusal of a presigned URL that it had accepted, or of a pinned release. Only peers can
	// then supply the file, and stuckSince is when the site began to wait for pieces that none of them can get.
	expired    *errcode.Error
	stuckSince time.Time
}

// NewWant returns a want that has yet to be added.
func NewWant(r Request) *Want { return &Want{Request: r, route: &route{}} }

// Grant is how a want ended: with a sealed file, or with a problem.
type Grant struct {
	Want   *Want
	Record storage.Record
	// Path is valid until the want is dropped.
	Path string
	// Progress counts the bytes that have been received since the want was added.
	Progress status.File
	Problem  *errcode.Error
}

// Span is the keys that a pull needs room for together, and the keys that it will ask for later. The slices are shared, and
// never changed.
type Span struct{ Now, Later []source.Key }

// Batch is some wants that one pull adds together.
type Batch struct {
	Wants []*Want
	// Window is the same for every batch of a pull, and belongs to the loop. Add sets it to Span.
	Window *Span
	Span   Span
	// Later is the effort of the files that the pull has yet to ask for, and PullSize is the effort of all its files.
	Later    uint64
	PullSize int64
}

// Add has the files of some wants opened, fetched and sealed. Each want then gets its grant, and must be dropped.
func (t *Service) Add(b Batch) {
	t.loop.Post(func() {
		*b.Window = b.Span
		for _, x := range b.Wants {
			x.window, x.later, x.pullSize = b.Window, b.Later, b.PullSize
			t.files.want(x)
		}
	})
}

// Drop ends some wants, whether or not they have been granted. The caller must not change the slice afterwards.
func (t *Service) Drop(wants []*Want) {
	t.loop.Post(func() {
		for _, x := range wants {
			t.wants.drop(x)
		}
	})
}

// Poll returns the progress of each want. It fails once a want has waited too long with a URL that has expired. It waits for the loop.
func (t *Service) Poll(wants []*Want) ([]status.File, error) {
	files := make([]status.File, len(wants))
	var hopeless error
	err := t.cfg.Loop.Call(func() {
		for i, x := range wants {
			files[i] = t.files.progress(x.Location.Key)
			files[i].Received = files[i].Received.Since(x.before)
			files[i].Waiting = x.explain(files[i].Waiting)
			hopeless = cmp.Or(hopeless, x.giveUp(strings.HasSuffix(files[i].Waiting, wire.NoOrigin) && x.route.fetching == 0))
		}
	})
	if err != nil {
		return nil, err
	}
	return files, hopeless
}

// Fetching reports whether this node is working on a lease on a want's route to the origin. It waits for the loop.
func (t *Service) Fetching(x *Want) (fetching bool) {
	_ = t.cfg.Loop.Call(func() { fetching = x.route.fetching > 0 }) // A node that has stopped fetches nothing.
	return fetching
}

// OriginProblem returns why the origin failed the last request on a want's route, or nil. It waits for the loop.
func (t *Service) OriginProblem(x *Want) (*errcode.Error, error) {
	var problem *errcode.Error
	if err := t.cfg.Loop.Call(func() { problem = x.route.problem }); err != nil {
		return nil, err
	}
	return problem, nil
}

// AwaitLeases waits a while for the leases that are under way on a want's route, since they add to what [Service.Pieces] knows.
// It waits for the loop.
func (t *Service) AwaitLeases(ctx context.Context, x *Want) {
	const pause = 10 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, proofPatience)
	defer cancel()
	for {
		var running bool
		if t.cfg.Loop.Call(func() { running = x.route.fetching > 0 }) != nil || !running || loop.Sleep(ctx, pause) != nil {
			return
		}
	}
}

// Reserve keeps some files from being evicted, without fetching them, until release is called.
func (t *Service) Reserve(files []source.Entry) (release func()) {
	t.loop.Post(func() { t.wants.reserve(files, 1) })
	return func() { t.loop.Post(func() { t.wants.reserve(files, -1) }) }
}

// Wanted reports whether any caller has a want for a file. It waits for the loop.
func (t *Service) Wanted(key source.Key) bool {
	var wanted bool
	return t.cfg.Loop.Call(func() { wanted = len(t.wants.byKey[key]) > 0 }) == nil && wanted
}
