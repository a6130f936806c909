package drafts

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// machine is a service that coordinates itself, and a host whose fetches never end.
type machine struct {
	*Service
	mu           sync.Mutex
	events       []string
	full, behind bool
}

func start(t *testing.T) *machine {
	m, self := &machine{}, wiretest.Addr(1)
	calls := call.New(t.Context(), call.Config{Self: self})
	calls.Observe(self, 0)
	m.Service = New(t.Context(), m, calls, 4)
	var running sync.WaitGroup
	running.Go(m.Run)
	t.Cleanup(running.Wait)
	return m
}

func (m *machine) note(format string, args ...any) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.events = append(m.events, fmt.Sprintf(format, args...))
}

// want checks what has happened since the last call, in any order.
func (m *machine) want(t *testing.T, events ...string) {
	t.Helper()
	time.Sleep(time.Second)
	synctest.Wait()
	m.mu.Lock()
	defer m.mu.Unlock()
	slices.Sort(events)
	if slices.Sort(m.events); !slices.Equal(m.events, events) {
		t.Fatalf("got %q, want %q", m.events, events)
	}
	m.events = nil
}

func (m *machine) MakeRoom(context.Context, []source.Key) error {
	if m.full {
		return errors.New("full")
	}
	return nil
}

func (m *machine) Fetch(ctx context.Context, key source.Key, _ uint64) {
	m.note("fetch %d", key.Digest[0])
	<-ctx.Done()
	m.note("stop %d", key.Digest[0])
}

func (m *machine) EndDraft(draft, key source.Key) { m.note("%d is %d", draft.Digest[0], key.Digest[0]) }

func (m *machine) HasLatest(string, source.Filter) bool { return !m.behind }

func (*machine) SiteSize() int { return 1 }

func key(kind source.Kind, number byte) source.Key {
	return source.Key{Kind: kind, Digest: [32]byte{number}, Size: 1 << 30}
}

// step has the files a and b, with the draft keys 1 and 2. Done is how many have their real keys, which are 11 and 12.
func step(done int, ended bool) wire.Draft {
	d := wire.Draft{ID: 1, Name: "Team/Policy", Tag: "v1", Ended: ended}
	for i, path := range []string{"a", "b"} {
		f := wire.DraftFile{Path: path, Draft: key(source.Draft, byte(1+i))}
		if i < done {
			f.Done, f.Key = true, key(source.SHA256, byte(11+i))
		}
		d.Files = append(d.Files, f)
	}
	return d
}

func (m *machine) post(d wire.Draft) { m.board.post(d, time.Now()) }

func TestAFollowerTakesItsFilesUnderBothKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := start(t)
		m.post(step(0, false))
		m.want(t)
		m.Follow("team/policy", source.Filter{Include: []string{"a"}})
		m.want(t, "fetch 1")
		m.post(step(2, false))
		m.want(t, "stop 1", "1 is 11", "fetch 11")
		m.post(step(2, true))
		m.want(t, "stop 11")
		m.post(step(0, false)) // It was delayed.
		m.want(t)
	})
}

func TestTheDraftsOfASilentPublisherAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := start(t)
		m.Follow("team/policy", source.Filter{})
		m.post(step(1, false))
		m.want(t, "1 is 11", "fetch 11", "fetch 2")
		time.Sleep(draftLife)
		m.want(t, "stop 11", "stop 2", "2 is 0")
	})
}

func TestADownloadWaitsForTheRealKeysButNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := start(t)
		m.Follow("team/policy", source.Filter{})
		m.post(step(0, false))
		m.want(t, "fetch 1", "fetch 2")
		began := time.Now()
		if m.AwaitHandover(t.Context(), "team/policy", "v2"); time.Since(began) > 0 {
			t.Error("another tag has waited")
		}
		time.AfterFunc(time.Second, func() { m.post(step(1, false)) })
		if m.AwaitHandover(t.Context(), "team/policy", "v1"); time.Since(began) != handoverPatience {
			t.Errorf("it waited for %v", time.Since(began))
		}
		m.want(t, "stop 1", "1 is 11", "fetch 11", "stop 2", "2 is 0")
	})
}

func TestNothingIsTakenWithoutNeedOrRoom(t *testing.T) {
	for name, prepare := range map[string]func(*machine){
		"no room": func(m *machine) { m.full = true },
		"behind":  func(m *machine) { m.behind = true },
		"its own": func(m *machine) { m.taker.ignore(1) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := start(t)
				prepare(m)
				m.Follow("team/policy", source.Filter{})
				m.post(step(0, false))
				m.want(t)
				m.AwaitHandover(t.Context(), "team/policy", "v1")
			})
		})
	}
}

func TestANameIsNoLongerFollowedAfterItsFollowerHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := start(t)
		m.Follow("team/policy", source.Filter{})()
		time.Sleep(followLinger + time.Second)
		m.post(step(0, false))
		m.want(t)
	})
}
