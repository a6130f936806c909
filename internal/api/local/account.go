package local

import (
	"context"
	"math"
	"os"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/transport/descriptors"
)

// Every user of the machine may call the socket, so each has a share of what the daemon can run out of. That includes
// threads: closing a descriptor that a user has passed, or a connection with one in it, can block for as long as the user
// likes. Root and the daemon's own user have no limits.

// shares are what one user may have the daemon hold at once.
type shares struct {
	connections, files int64
	// requestBytes bounds the requests of the calls under way, and listingBytes the listings that are being sent.
	requestBytes, listingBytes int64
	// keptBytes bounds the lists of files that the pulls under way rest on.
	keptBytes int64
	// Further additions wait their turn, as do further connections that are being closed.
	additions, closings int64
	// mappedBytes bounds the memory that the user's streams share with the daemon, used or not.
	mappedBytes int64
	// streamed bounds the files that the user's streams have open. Each takes some 6 KB.
	streamed int64
}

// mappedShare lets the sixteen ranks of a machine each map all of its memory.
const mappedShare = 32 << 40

func usualShares() shares {
	return shares{
		connections: int64(descriptors.PerCaller()), files: int64(min(descriptors.PassedFiles(), 1<<16)),
		requestBytes: 64 << 20, listingBytes: 256 << 20, keptBytes: 512 << 20, additions: 32, closings: 4, mappedBytes: mappedShare,
		streamed: 1 << 15,
	}
}

const unlimited = math.MaxInt64

// account is what is left of one user's shares. It is safe for concurrent use.
type account struct {
	shares                                                                                     shares
	connections, files, requestBytes, listingBytes, additions, closings, mappedBytes, streamed *semaphore.Weighted
	kept                                                                                       *keptLists
	readers                                                                                    *storage.Readers // of the files that are being compared
}

func newAccount(s shares) *account {
	share := semaphore.NewWeighted
	return &account{
		s, share(s.connections), share(s.files), share(s.requestBytes), share(s.listingBytes), share(s.additions), share(s.closings),
		share(s.mappedBytes), share(s.streamed), &keptLists{limit: s.keptBytes}, storage.NewReaders(),
	}
}

// accounts has an account for each user who has called. It is safe for concurrent use.
type accounts struct {
	shares    shares
	operators []int

	mu     sync.Mutex
	byUser map[int]*account
}

func newAccounts() *accounts {
	return &accounts{shares: usualShares(), operators: []int{0, os.Geteuid()}, byUser: map[int]*account{}}
}

func (a *accounts) of(c *conn) *account {
	uid, err := c.user()
	if err != nil {
		uid = -1
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.byUser[uid] == nil {
		s := a.shares
		for _, operator := range a.operators {
			if uid == operator {
				s = shares{unlimited, unlimited, unlimited, unlimited, unlimited, unlimited, unlimited, unlimited, unlimited}
			}
		}
		a.byUser[uid] = newAccount(s)
	}
	return a.byUser[uid]
}

func overShare(what string) *errcode.Error {
	return errcode.New(errcode.Unavailable, "this user has too many %s with the daemon; try again when some have ended", what)
}

// dispose ends a connection at once, and closes it in the background. It calls done afterwards.
func (a *account) dispose(c *conn, done func()) {
	c.shutDown()
	go func() {
		defer done()
		defer a.beginClosing()()
		c.drain()
		_ = c.Close()
	}()
}

// beginClosing waits until a thread may block for this user.
func (a *account) beginClosing() (end func()) {
	_ = a.closings.Acquire(context.Background(), 1) // It fails only if its context ends.
	return func() { a.closings.Release(1) }
}

// reserve waits until the user's other callers have read enough of their listings for one of so many bytes.
func (a *account) reserve(ctx context.Context, bytes int64) (release func(), err error) {
	bytes = min(bytes, a.shares.listingBytes)
	return func() { a.listingBytes.Release(bytes) }, a.listingBytes.Acquire(ctx, bytes)
}
