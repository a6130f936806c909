package node

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// flushOnly is a loop's machine that only looks on.
type flushOnly func()

func (flushOnly) Wake(time.Time) {}

func (f flushOnly) Flush() time.Time {
	f()
	return time.Now().Add(time.Hour)
}

func TestARosterThatTheDiskRefusesIsNotAcknowledged(t *testing.T) {
	l := loop.New()
	defer l.Wait()
	defer l.Stop()
	cfg := Config{Data: t.TempDir(), Site: "a", Listen: wiretest.Addr(1), Log: slog.New(slog.DiscardHandler)}
	obstacle := filepath.Join(cfg.Data, "roster.new")
	if err := os.Mkdir(obstacle, 0o700); err != nil {
		t.Fatal(err)
	}
	ctx, done := context.WithCancel(t.Context())
	defer done()
	r := &rosterFile{loop: l.Queue, cfg: cfg, remembered: func(uint64) {
		if done(); len(state.ReadRoster(cfg.Data, cfg.Site).Members) == 0 {
			t.Error("it is acknowledged, and not on the disk")
		}
	}}
	if r.Remember(membership.Record{Members: []wire.Addr{cfg.Listen}, Serial: 1}) {
		t.Fatal("it is acknowledged at once")
	}
	l.Run(ctx, flushOnly(func() {
		if r.failing {
			_ = os.Remove(obstacle) // It is gone after the first time.
		}
	}), func(time.Time) {})
}
