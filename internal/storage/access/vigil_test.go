package access

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeThatWasAwayGivesOutNothingUntilItHasAskedAgain(t *testing.T) {
	for name, away := range map[string]func(*Vigil){
		"it has started": func(*Vigil) {},
		"it was paused": func(v *Vigil) {
			v.CaughtUp(time.Now(), time.Minute)
			if time.Sleep(time.Minute - 1); v.Defer(netip.AddrPort{}, nil) {
				t.Error("it is behind before its time")
			}
			time.Sleep(time.Second)
		},
		"its side has met another": func(v *Vigil) {
			v.CaughtUp(time.Now(), time.Minute)
			time.Sleep(time.Second)
			v.Lapse()
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var v Vigil
			var asked, resumed int
			v.Watch(func() { asked++ })
			before, peer := time.Now(), netip.MustParseAddrPort("10.0.0.1:1")
			away(&v)
			if !v.Defer(peer, func() { resumed++ }) || asked != 1 {
				t.Fatalf("%s: it does not hold back a file and ask", name)
			}
			if before != time.Now() && (v.CaughtUp(before, time.Minute) || resumed > 0) {
				t.Errorf("%s: an earlier answer has counted", name)
			}
			if !v.CaughtUp(time.Now(), time.Minute) || v.Defer(peer, nil) {
				t.Errorf("%s: a new answer has not counted", name)
			}
			if time.Sleep(2 * maxBehind); resumed != 1 {
				t.Errorf("%s: the request was resumed %d times", name, resumed)
			}
		})
	}
}

func TestANodeThatIsCutOffHoldsUpEachAskerOnceAndAgainWhenItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var v Vigil
		v.Watch(func() {})
		wait := func() time.Duration {
			began := time.Now()
			v.Wait()
			return time.Since(began)
		}
		if first, second := wait(), wait(); first != maxBehind || second != 0 {
			t.Errorf("with nobody to ask, a user waits for %v and then %v", first, second)
		}
		if !v.Defer(netip.MustParseAddrPort("10.0.0.1:1"), func() {}) {
			t.Error("a peer from beyond the cut does not wait")
		}
		if v.InReach(); wait() != maxBehind {
			t.Error("the user does not wait for the site that is in reach again")
		}
	})
}
