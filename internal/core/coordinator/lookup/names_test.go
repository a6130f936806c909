package lookup_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestAMemberThatIsLateWithTheOtherNamesOpensNothing(t *testing.T) {
	saved := &source.Listing{URL: "s3://bucket/p", Realm: "store", Private: true}
	q := wire.Question{Target: source.Target{URL: saved.URL}, Credential: [16]byte{1}}
	names := wire.Question{Target: source.Target{URL: saved.URL, Revision: wire.NamesOf + saved.Realm}, Credential: q.Credential, Saved: true}
	// Of three members that answer the first search, two or all answer the next. The fourth is silent throughout.
	for answering, given := range map[int]bool{2: false, 3: true} {
		s := newSite()
		refused := wire.Verdicts{Latest: wire.Verdict{Refused: true, At: s.now}}
		s.ask(q, 0)
		got := s.passUntil(time.Minute, func() bool {
			s.origin(q, nil, down)
			for n := range 3 {
				s.Remembered(s.now, wiretest.Addr(n), &wire.Memory{Question: q, Listing: saved, Verdicts: refused})
			}
			s.remember(names, make([]*source.Listing, answering)...)
			return s.answer(0).Listing != nil
		})
		if got != given {
			t.Errorf("with %d replies about the names, that memory answers is %t", answering, got)
		}
	}
}
