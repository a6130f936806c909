package core

import (
	"testing"
	"time"
)

// hushRig reviews a hush at every tick.
type hushRig struct {
	hush
	now time.Time
}

// lapse has the coordinator go deaf for a while, and returns how long it was hushed.
func (r *hushRig) lapse(deafFor time.Duration, asking, leasing bool) time.Duration {
	r.review(r.now, false, asking, leasing)
	for began := r.now; ; r.now = r.now.Add(busyTick) {
		age := r.now.Sub(began)
		if r.review(r.now, age < deafFor, asking, leasing); !r.on {
			return age.Truncate(time.Second)
		}
	}
}

func TestHowLongACoordinatorIsHushed(t *testing.T) {
	r := &hushRig{now: time.Unix(0, 0)}
	for _, step := range []struct {
		what            string
		after, deafFor  time.Duration
		asking, leasing bool
		want            time.Duration
	}{
		{"with no pieces on their way", 0, time.Second, false, true, 0},
		{"the first time", 0, time.Second, true, true, minSpell},
		{"soon again", time.Second, time.Second, true, true, 2 * minSpell},
		{"and again", time.Second, time.Second, true, true, 4 * minSpell},
		{"when nothing is leased", time.Second, time.Second, true, false, minSpell},
		{"much later, in a split", time.Hour, time.Hour, true, false, minSpell},
	} {
		r.now = r.now.Add(step.after)
		if got := r.lapse(step.deafFor, step.asking, step.leasing); got != step.want {
			t.Errorf("%s, it was hushed for %s, want %s", step.what, got, step.want)
		}
	}
	if r.review(r.now.Add(time.Second), true, true, false); r.on {
		t.Error("a coordinator that stayed deaf was hushed again")
	}
}

func TestLapsesThatHushingDoesNotStopCostLittle(t *testing.T) {
	for period := time.Second; period < time.Minute; period += time.Second {
		var h hush
		var hushed, spell time.Duration
		const span = 10 * time.Minute
		for at := time.Duration(0); at < span; at += busyTick {
			if h.review(time.Unix(0, 0).Add(at), at%period < time.Second/2, true, true); h.on {
				hushed, spell = hushed+busyTick, max(spell, h.spell)
			}
		}
		if hushed > span/3 || spell > 4*minSpell {
			t.Errorf("with a lapse every %s, it was hushed for %s of %s, in spells of up to %s", period, hushed, span, spell)
		}
	}
}
