package transfer

import (
	"maps"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// While an origin has asked for a pause, the coordinator gives no lease on any file of that release. So a node must know which of
// its wants that holds up, and report the others, or their routes would never be tried.

// quota names the requests to which a pause applies. Zero stands for all of the hub's releases, or for every token.
type quota struct{ release, credential uint64 }

// quota returns what is paused if the origin refuses a want. A 429 is for one token, which only the hub's releases have in common.
func (x *Want) quota(throttled bool) quota {
	switch {
	case !throttled:
		return quota{release: x.Release}
	case x.Location.Origin() == source.HubOrigin:
		return quota{credential: x.Credential}
	}
	return quota{x.Release, x.Credential}
}

// paused notes any pause that the origin has asked of a want. Files that another caller on this machine wants too are fetched
// by that caller's route from now on.
func (w *wants) paused(x *Want, why *errcode.Error) {
	if why == nil || why.RetryAfter == 0 {
		return
	}
	before := map[source.Key]*Want{}
	for key := range w.byKey {
		before[key] = w.best(key)
	}
	now := time.Now()
	maps.DeleteFunc(w.pausedUntil, func(_ quota, until time.Time) bool { return until.Before(now) })
	w.pausedUntil[x.quota(why.Kind == errcode.Throttled)] = now.Add(why.RetryAfter)
	for key, old := range before {
		if w.best(key) != old {
			w.retell(key)
		}
	}
}

// pause returns when the origin will serve a want again, or zero if it does now.
func (w *wants) pause(x *Want) (end int64) {
	for _, throttled := range []bool{false, true} {
		if until, paused := w.pausedUntil[x.quota(throttled)]; paused && time.Now().Before(until) {
			end = max(end, until.UnixNano())
		}
	}
	return end
}
