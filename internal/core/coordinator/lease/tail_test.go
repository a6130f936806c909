package lease_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestASilentHolderStopsNoPullWhileTheOriginWorks(t *testing.T) {
	for name, count := range map[string]int{"more than the slack": 40, "a file with no slack": 1} {
		t.Run(name, func(t *testing.T) {
			s, file := newSite(2), wiretest.Key(1, count)
			s.hold(s.members[0], file, 0, count)
			s.silence(s.members[0])
			s.want(file, s.members[1])
			s.pass(45 * time.Second)
			var bug error
			if s.sent[file] < count {
				bug = fmt.Errorf("after 45 s, the origin has been asked for %d of %d pieces: %s", s.sent[file], count, s.members[1].notice.Waiting)
			}
			knownissue.Expect(t, bug)
		})
	}
}
