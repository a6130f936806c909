package ranges

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

func TestAFileIsInUseWhileSomeFreshReportHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r Readers
		one, two := netip.MustParseAddrPort("127.0.0.1:1"), netip.MustParseAddrPort("127.0.0.1:2")
		a, b := source.Key{Size: 1}, source.Key{Size: 2}
		expect := func(when string, usesA, usesB bool) {
			if r.expire(); r.Use(a) != usesA || r.Use(b) != usesB {
				t.Errorf("%s, the files are in use: %t and %t", when, r.Use(a), r.Use(b))
			}
		}
		r.hear(one, []source.Key{a, b})
		r.hear(two, []source.Key{a})
		time.Sleep(UseLife)
		r.hear(one, []source.Key{b})
		expect("after one reader has closed a file", true, true)
		time.Sleep(time.Second)
		expect("after the other has fallen silent", false, true)
		r.hear(one, nil)
		expect("at the end", false, false)
	})
}
