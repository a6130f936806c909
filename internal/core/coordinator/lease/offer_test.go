package lease_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// The slack covers a fourth piece, but the bound would not survive the death of its fetcher.
func TestAFileThatMayRiskNoMoreSlackStillGetsItsNewPieces(t *testing.T) {
	s, small := newSite(2), wiretest.Key(2, 16)
	s.hold(s.members[0], small, 0, 6)
	s.want(small, s.members...)
	s.Book().Inherit([]wire.Account{{Key: small, Spent: 3 * small.Layout().PieceLength}})
	s.silence(s.members[0])
	s.Blocked = "no quorum"
	s.pass(5 * time.Second)
	s.Blocked = ""
	if s.pass(5 * time.Second); s.sent[small] != 10 {
		t.Errorf("the origin sent %d pieces, and nobody had 10", s.sent[small])
	}
}
