package access

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

const (
	// maxStandings bounds what callers can make every node remember by asking for names that do not exist.
	maxStandings = 1 << 14
	// MaxGrants bounds one caller's grants under one name. Beyond it the oldest are forgotten.
	MaxGrants = 64
	// resaveAfter spaces the writes of a word that the origin keeps repeating.
	resaveAfter = time.Minute
)

// Grant is the origin's yes to a caller for something private.
type Grant struct {
	// Scope is as in [source.Listing.Scope].
	Scope Owner
	// At is when the origin gave it. It is zero once the grant has ended, which then shows only that there has been one.
	At time.Time
}

// Standing is the origin's last known word on a subject. The zero value means that none is known.
type Standing struct {
	Refused bool
	At      time.Time
	// booted is when the machine had started, by the clock that dated a yes.
	booted time.Time
	// Overruled is when the refusal was heard that a yes has taken back, if there was one.
	Overruled time.Time
	// Elsewhere is set if the only refusal is that the credential has been found invalid, under whatever name.
	Elsewhere bool
	// Kept is set for a refusal that never shrinks to make room.
	Kept bool
	// Grants have the newest last.
	Grants []Grant
}

func booted() time.Time { return time.Now().Add(-vfs.Uptime()).Round(0) }

// SameClock reports whether the machine has neither restarted nor had its clock set since a yes.
func (s Standing) SameClock() bool { return booted().Sub(s.booted).Abs() < 2*time.Second }

// Granted returns when the caller was last given a scope, as Grant.At has it, and whether it ever was.
func (s Standing) Granted(scope Owner) (at time.Time, ever bool) {
	if i := slices.IndexFunc(s.Grants, func(g Grant) bool { return g.Scope == scope }); i >= 0 {
		return s.Grants[i].At, true
	}
	return time.Time{}, false
}

type standing struct {
	Standing
	// saved is the time that the log has for it.
	saved time.Time
}

// Standing returns the origin's last word on a subject. That a credential is invalid counts for every name, until the
// origin lets it into that one again.
func (l *Ledger) Standing(subject Subject) Standing {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.standing(subject)
}

func (l *Ledger) standing(subject Subject) Standing {
	s, invalid := l.recorded(subject).Standing, l.recorded(Subject{Credential: subject.Credential})
	if invalid.Refused && invalid.At.After(s.At) {
		s.Elsewhere, s.Refused, s.At = !s.Refused, true, invalid.At
	}
	return s
}

// overruled reports whether a yes is older than a refusal that has been heard since. A refusal that is dated in the future
// does not count, so that a wrong clock cannot keep a caller refused.
func (l *Ledger) overruled(subject Subject, yes time.Time) bool {
	s := l.standing(subject)
	return s.Refused && s.At.After(yes) && !s.At.After(time.Now())
}

// Grant durably records the origin's yes, unless a later word is known.
func (l *Ledger) Grant(subject Subject, g Grant) error {
	return l.change(func() {
		old := l.recorded(subject)
		last, ever := old.Granted(g.Scope)
		if l.overruled(subject, g.At) {
			g.At = time.Time{}
		}
		if ever && !g.At.After(last) && !last.After(time.Now()) {
			return
		}
		if l.grant(subject, g); last.IsZero() || g.At.Sub(old.saved).Abs() >= resaveAfter {
			l.save(subject)
		}
	})
}

// Allow durably records the origin's yes for something public, unless a refusal is the later word.
func (l *Ledger) Allow(subject Subject, at time.Time) error {
	return l.change(func() {
		old := l.recorded(subject)
		if l.overruled(subject, at) {
			return
		}
		if l.allow(subject, at); old.Refused || at.Sub(old.saved).Abs() >= resaveAfter {
			l.save(subject)
		}
	})
}

// Refuse durably records the origin's refusal, and ends the subject's grants whatever the clock says. A [Token]
// loses its grants under every name. Old refusals shrink to traces, unless keep is set.
func (l *Ledger) Refuse(subject Subject, at time.Time, keep bool) error {
	return l.change(func() {
		old := l.recorded(subject)
		ended := l.refuse(subject, at, keep || old.Kept)
		l.advance = l.advance || ended || !old.Refused
		if ended || !old.Refused || keep && !old.Kept || at.Sub(old.saved).Abs() >= resaveAfter {
			l.save(subject)
		}
	})
}

// Suspend is Refuse for subjects that stand for a group of names or of credentials, and that never get a yes. The yeses which such a
// refusal voids are recorded under other subjects, so every repetition is saved.
func (l *Ledger) Suspend(at time.Time, subjects ...Subject) error {
	return l.change(func() {
		for _, subject := range subjects {
			l.refuse(subject, at, false)
			l.save(subject)
			l.advance = true
		}
	})
}

// ForgetCredentials ends the grants of every caller who has a credential, and rewrites the log without those callers. Under the spared
// names it keeps their refusals, and that they have had grants.
func (l *Ledger) ForgetCredentials(spared map[Owner]bool) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	hasCredential := func(s Subject) bool { return s.Credential != [16]byte{} }
	l.mu.Lock()
	l.endGrants(hasCredential)
	maps.DeleteFunc(l.standings, func(s Subject, _ standing) bool { return hasCredential(s) && !spared[s.Name] })
	l.mu.Unlock()
	l.advanceSerial() // So an older log, if it comes back, opens nothing.
	return errors.Join(l.renameMarks(), l.rewrite())
}

func (l *Ledger) grant(subject Subject, g Grant) {
	s := l.recorded(subject)
	s.Grants = append(slices.DeleteFunc(slices.Clone(s.Grants), func(other Grant) bool { return other.Scope == g.Scope }), g)
	s.Grants = s.Grants[max(len(s.Grants)-MaxGrants, 0):]
	if !g.At.IsZero() && (s.Refused || g.At.After(s.At)) {
		s.allow(g.At)
	}
	l.set(subject, s)
}

func (l *Ledger) allow(subject Subject, at time.Time) {
	s := l.recorded(subject)
	s.allow(at)
	l.set(subject, s)
}

func (s *standing) allow(at time.Time) {
	if s.Refused {
		s.Overruled = s.At
	}
	s.Refused, s.At, s.booted, s.Kept = false, at, booted(), false
}

// refuse reports whether it has ended any grant.
func (l *Ledger) refuse(subject Subject, at time.Time, keep bool) (ended bool) {
	if subject.Name == (Owner{}) {
		ended = l.endGrants(func(c Subject) bool { return c.Credential == subject.Credential })
	}
	s := l.recorded(subject)
	ended = s.endGrants() || ended
	s.Refused, s.At, s.Kept = true, at, keep
	l.set(subject, s)
	return ended
}

// endGrants forgets every yes to some callers, and reports whether there was a grant among them.
func (l *Ledger) endGrants(of func(Subject) bool) (ended bool) {
	for subject, s := range l.standings {
		if of(subject) && !s.Refused {
			ended = s.endGrants() || ended
			s.At, s.saved = time.Time{}, time.Time{}
			l.standings[subject] = s
		}
	}
	return ended
}

func (s *standing) endGrants() (ended bool) {
	s.Grants = slices.Clone(s.Grants)
	for i, g := range s.Grants {
		ended = ended || !g.At.IsZero()
		s.Grants[i].At = time.Time{}
	}
	return ended
}

func (l *Ledger) useHub(hub Owner) {
	if l.hub != (Owner{}) && l.hub != hub {
		l.endGrants(func(Subject) bool { return true })
	}
	l.hub = hub
}

// set stores a standing. When there are too many, it first drops the older half of those that need not be kept, and a refusal
// leaves a trace. Callers with grants and without are halved apart, so that a flood of refusals takes nobody's grant.
func (l *Ledger) set(subject Subject, news standing) {
	if _, known := l.standings[subject]; !known && len(l.standings) > 0 && len(l.standings)%maxStandings == 0 {
		times := map[bool][]time.Time{} // by whether they have grants
		for _, s := range l.standings {
			times[len(s.Grants) > 0] = append(times[len(s.Grants) > 0], s.At)
		}
		granted := len(times[true]) > len(times[false])
		slices.SortFunc(times[granted], time.Time.Compare)
		median := times[granted][len(times[granted])/2]
		maps.DeleteFunc(l.standings, func(c Subject, s standing) bool {
			old := len(s.Grants) > 0 == granted && !s.Kept && !s.At.After(median)
			if old && s.Refused {
				l.traces.add(c, s.At)
			}
			return old
		})
	}
	delete(l.traces.refused, fingerprint(subject))
	l.standings[subject] = news
}

// save has a caller's standing written to the log.
func (l *Ledger) save(subject Subject) {
	s := l.recorded(subject)
	s.saved = s.At
	l.standings[subject] = s
	l.unwritten = appendStanding(l.unwritten, subject, s)
}

func appendStanding(text []byte, subject Subject, s standing) []byte {
	line := func(verb string, at time.Time) string {
		return fmt.Sprintf("%s %x %x %s", verb, subject.Name, subject.Credential, at.UTC().Format(time.RFC3339Nano))
	}
	if !s.Refused && !s.Overruled.IsZero() {
		text = record.AppendLine(text, line(heardLine, s.Overruled))
	}
	for _, g := range s.Grants {
		text = record.AppendLine(text, fmt.Sprintf("%s %x", line(grantedLine, g.At), g.Scope))
	}
	switch {
	case s.Kept:
		return record.AppendLine(text, line(refusedLine, s.At))
	case s.Refused:
		return record.AppendLine(text, line(heardLine, s.At))
	default:
		return record.AppendLine(text, fmt.Sprint(line(allowedLine, s.At), " ", s.booted.UnixMilli()))
	}
}
