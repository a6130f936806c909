package transfer

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/node/coding"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestARequestThatWaitsIsNotCodedAgainstPrivateBasesThatCameLater(t *testing.T) {
	s := &Service{coded: newCodedLinks(new(coding.Library), nil, "a", 0)}
	link, secret := wiretest.NewLink(wiretest.Addr(1), "a", wire.ForPieces), &wire.Coding{Owner: access.Owner{1}}
	wantCoded := func(request uint32, want bool) {
		t.Helper()
		if coded := s.coded.coder(link, &wire.Piece{ID: request}, nil).Append != nil; coded != want {
			t.Errorf("that request %d is coded is %v", request, coded)
		}
	}
	s.HearCoding(link, &wire.Coding{})
	s.HearRequest(link, &wire.Request{ID: 7, Planned: true})
	wantCoded(7, true)
	s.HearCoding(link, secret)
	s.HearRequest(link, &wire.Request{ID: 8, Planned: true})
	s.HearCoding(link, secret)
	wantCoded(7, false)
	wantCoded(8, true)
	s.HearCoding(link, &wire.Coding{Owner: access.Owner{2}})
	wantCoded(8, false)
}
