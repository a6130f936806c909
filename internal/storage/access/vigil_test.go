package access

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeThatWasPausedGivesOutNothingUntilItHasAskedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var v Vigil
		var resumed bool
		resume := func() { resumed = true }
		v.Expect(time.Minute)
		before := time.Now()
		if time.Sleep(time.Minute); v.Defer(resume) {
			t.Fatal("it is behind before its time")
		}
		if time.Sleep(time.Second); !v.Expect(time.Minute) || !v.Defer(resume) {
			t.Fatal("it has not noticed the pause")
		}
		if v.CaughtUp(before); resumed {
			t.Error("an answer from before the pause has counted")
		}
		if v.CaughtUp(time.Now()); !resumed || v.Defer(resume) {
			t.Error("a new answer has not counted")
		}
		time.Sleep(time.Hour)
		woke := time.Now()
		if v.Wait(); time.Since(woke) != maxBehind {
			t.Errorf("with nobody to ask, it has waited for %v", time.Since(woke))
		}
	})
}
