package access

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// maxVerdicts bounds what callers can make every node remember by asking for names that do not exist.
	maxVerdicts = 1 << 14
	// resaveAfter spaces the writes of a verdict that the hub keeps repeating.
	resaveAfter = time.Minute
)

// verdict is the hub's last known answer to one caller.
type verdict struct {
	wire.Verdict
	// kept is set for a refusal that hides one of this node's own listings. It is never forgotten to make room.
	kept bool
	// saved is the time that the file has for it.
	saved time.Time
}

func appendVerdict(text []byte, caller Caller, v verdict) []byte {
	verb := "allowed"
	if v.kept {
		verb = "refused"
	} else if v.Refused {
		verb = "heard-refused"
	}
	return appendLine(text, fmt.Sprintf("%s %x %x %s", verb, caller.Repo, caller.Credential, v.At.UTC().Format(time.RFC3339Nano)))
}

// parseVerdict takes a line's first field, and those after the caller. A time that is missing or torn reads as long ago.
func parseVerdict(verb string, rest []string) (v verdict, ok bool) {
	v.kept = verb == "refused"
	v.Refused = v.kept || verb == "heard-refused"
	if len(rest) > 0 {
		v.At, _ = time.Parse(time.RFC3339Nano, rest[0])
	}
	v.saved = v.At
	return v, v.Refused || verb == "allowed"
}

// Verdict returns the hub's last known answer to a caller.
func (l *Ledger) Verdict(caller Caller) wire.Verdict {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.verdicts[caller].Verdict
}

// Allowed returns the repositories that the hub has last let a credential into.
func (l *Ledger) Allowed(credential [16]byte) (callers []Caller) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for caller, v := range l.verdicts {
		if caller.Credential == credential && !v.Refused {
			callers = append(callers, caller)
		}
	}
	return callers
}

// LastRefusal returns the latest refusal of a credential under any name, that is not dated after some time.
func (l *Ledger) LastRefusal(credential [16]byte, limit time.Time) (last wire.Verdict) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for caller, v := range l.verdicts {
		if caller.Credential == credential && v.Refused && v.At.After(last.At) && !v.At.After(limit) {
			last = v.Verdict
		}
	}
	return last
}

// Doubted reports whether refusals may ever have been lost. If so, that a caller has no verdict proves nothing. Those
// that it does have are from after the loss, or are refusals.
func (l *Ledger) Doubted() bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.doubted
}

func (l *Ledger) doubt() {
	l.doubted = true
	maps.DeleteFunc(l.verdicts, func(_ Caller, v verdict) bool { return !v.Refused })
}

// Record durably notes the hub's latest answers. They replace the earlier ones whatever the clock says. Refusals are
// forgotten in the end, oldest first, except those of the callers in keep.
func (l *Ledger) Record(at time.Time, refused map[Caller]bool, keep ...Caller) error {
	if len(refused) == 0 {
		return nil
	}
	return l.change(func() {
		for caller, isRefused := range refused {
			old := l.verdicts[caller]
			news := verdict{Verdict: wire.Verdict{Refused: isRefused, At: at}, saved: old.saved}
			news.kept = isRefused && (old.kept || slices.Contains(keep, caller))
			// The time of a token's own refusal decides which of its permissions still count, so it is always saved.
			dated := isRefused && caller.Repo == Owner{} && news.kept
			if dated || news.Refused != old.Refused || news.kept != old.kept || at.Sub(old.saved).Abs() >= resaveAfter {
				news.saved = at
				l.unwritten = appendVerdict(l.unwritten, caller, news)
			}
			l.advance = l.advance || dated || isRefused && !old.Refused
			l.setVerdict(caller, news)
		}
	})
}

// setVerdict stores a verdict. When there are too many, it first forgets the older half of those that need not be kept.
func (l *Ledger) setVerdict(caller Caller, news verdict) {
	if _, known := l.verdicts[caller]; !known && len(l.verdicts) > 0 && len(l.verdicts)%maxVerdicts == 0 {
		var times []time.Time
		for _, v := range l.verdicts {
			times = append(times, v.At)
		}
		slices.SortFunc(times, time.Time.Compare)
		median := times[len(times)/2]
		maps.DeleteFunc(l.verdicts, func(_ Caller, v verdict) bool { return !v.kept && !v.At.After(median) })
	}
	l.verdicts[caller] = news
}
