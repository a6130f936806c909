package drafts

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// holdTime is how long a follower's question waits for news. It leaves the reply time to arrive.
	holdTime = call.DefaultPatience - 1500*time.Millisecond
	// maxNewsFiles is about how many files one reply describes.
	maxNewsFiles = 4 * wire.MaxDraftFiles
)

// board has the drafts that have lately been offered to this node as a coordinator. It saves nothing, since publishers repeat their offers.
type board struct {
	mu     sync.Mutex // guards what follows
	drafts map[uint64]posting
	// last is the number of the latest posting. It starts at random, so that another board's numbers are far below or above these.
	last uint64
	// changed is closed and replaced at each posting.
	changed chan struct{}
}

type posting struct {
	wire.Draft
	number uint64
	at     time.Time
}

func newBoard() *board {
	return &board{drafts: map[uint64]posting{}, last: rand.Uint64N(1 << 62), changed: make(chan struct{})}
}

func (b *board) post(d wire.Draft, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.expire(now)
	b.last++
	b.drafts[d.ID] = posting{d, b.last, now}
	close(b.changed)
	b.changed = make(chan struct{})
}

// expire forgets the drafts whose publishers have stopped offering them. The caller holds mu.
func (b *board) expire(now time.Time) {
	maps.DeleteFunc(b.drafts, func(_ uint64, p posting) bool { return now.Sub(p.at) > draftLife })
}

// await returns once there is news for a follower, or after holdTime.
func (b *board) await(ctx context.Context, request wire.AwaitDrafts) wire.DraftNews {
	ctx, cancel := context.WithTimeout(ctx, holdTime)
	defer cancel()
	for {
		news, changed := b.news(request, time.Now())
		if len(news.Drafts) > 0 {
			return news
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return news
		}
	}
}

// news returns the drafts of some names that were posted after a number, the earliest first.
func (b *board) news(request wire.AwaitDrafts, now time.Time) (_ wire.DraftNews, changed <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.expire(now)
	var due []posting
	for _, p := range b.drafts {
		unseen := p.number > request.Seen || request.Seen > b.last
		if unseen && slices.Contains(request.Names, strings.ToLower(p.Name)) {
			due = append(due, p)
		}
	}
	slices.SortFunc(due, func(x, y posting) int { return cmp.Compare(x.number, y.number) })
	news, files := wire.DraftNews{Seen: b.last}, 0
	for _, p := range due {
		if news.Drafts, files = append(news.Drafts, p.Draft), files+len(p.Files); files >= maxNewsFiles {
			news.Seen = p.number
			break
		}
	}
	return news, b.changed
}
