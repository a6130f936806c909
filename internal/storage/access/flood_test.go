package access

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// The flood goes to memory alone, since each refusal would cost the test a sync.
func TestAFloodOfRefusalsIsBoundedAndEndsNothingElse(t *testing.T) {
	cfg := Config{Data: t.TempDir(), Remembers: func() bool { return false }}
	l, err := Open(cfg)
	if err != nil {
		t.Fatal(err)
	}
	start, name := time.Unix(1e9, 0), source.OwnerOf("org/model")
	guarding, heard, reader := Subject{Name: name}, Subject{Name: Added}, Subject{name, [16]byte{2}}
	l.refuse(guarding, start, true)
	l.refuse(heard, start, false)
	l.grant(reader, Grant{name, start})
	for i := range 100_000 {
		l.refuse(Subject{name, [16]byte{1, byte(i), byte(i >> 8), byte(i >> 16)}}, start.Add(time.Duration(i)*time.Second), false)
	}
	if len(l.standings) > maxStandings || len(l.traces.refused) < 100_000-maxStandings {
		t.Errorf("%d refusals are kept whole, and %d as traces", len(l.standings), len(l.traces.refused))
	}
	if size := len(l.encode()); size > 4<<20 || l.rewrite() != nil {
		t.Fatalf("the log has %d bytes, or cannot be written", size)
	}
	if l, err = Open(cfg); err != nil {
		t.Fatal(err)
	}
	if at, _ := l.Standing(reader).Granted(name); !l.Standing(guarding).Refused || !l.Standing(heard).Refused || at.IsZero() {
		t.Errorf("left are %+v, %+v and %+v", l.Standing(guarding), l.Standing(heard), l.Standing(reader))
	}
}

func TestRefusalsThatLeaveNoTraceLeaveAHorizon(t *testing.T) {
	cfg := Config{Data: t.TempDir(), Remembers: func() bool { return false }}
	l, err := Open(cfg)
	if err != nil {
		t.Fatal(err)
	}
	start := time.Unix(1e9, 0)
	for i := range maxTraces + 1 {
		l.traces.add(Subject{Name: Owner{byte(i), byte(i >> 8), byte(i >> 16)}}, start.Add(time.Duration(i)*time.Second))
	}
	if err := l.rewrite(); err != nil {
		t.Fatal(err)
	}
	if l, err = Open(cfg); err != nil {
		t.Fatal(err)
	}
	if left := len(l.traces.refused); left != maxTraces/2 || !l.Horizon().After(start.Add(maxTraces/2*time.Second)) {
		t.Errorf("%d traces are left, and the horizon is %v", left, l.Horizon())
	}
}
