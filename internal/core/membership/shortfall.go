package membership

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file has the warning of a coordinator without a quorum.

// maxNamed bounds the machines that the warning names.
const maxNamed = 8

// describeReach says how much of the site is present. Members that have no vote count as nodes, so then the votes are given too.
func (r *Roster) describeReach() string {
	voters := r.tally.voters
	if r.awaitsUnnamed() {
		voters = max(voters, r.edition.Size.Voters)
	}
	present, all := r.Size()
	if present == r.tally.presentVoters {
		return fmt.Sprintf("only %d of the site's %d nodes can be reached", present, voters)
	}
	return fmt.Sprintf("only %d of the site's %d nodes can be reached, with %d of its %s",
		present, all, r.tally.presentVoters, english.Plural(voters, "vote", ""))
}

// explainAbsence continues describeReach with what is known of the missing members, and what to do about them.
func (r *Roster) explainAbsence(now time.Time) string {
	rejected := now.Sub(r.rejection.at) < r.cfg.DeadAfter
	switch others := r.nameOtherProtocols(now); {
	case len(others) > 0 && (!rejected || r.rejection.cause == wire.OtherProtocol):
		return fmt.Sprintf("; %s %s a release of Kettle with another protocol; upgrade whichever is older, or stop its daemon",
			english.WordSeries(others, "and"), english.PluralWord(len(others), "runs", "run"))
	case rejected && r.rejection.cause != wire.OtherProtocol:
		return fmt.Sprintf("; %s answers, but %s; %s", r.rejection.by, r.rejection.cause, r.rejection.advice())
	default:
		return ", and the rest may be fetching; " + r.minorityAdvice(now)
	}
}

// nameOtherProtocols names the missing members that have lately answered in another protocol.
func (r *Roster) nameOtherProtocols(now time.Time) (names []string) {
	for m := range r.all {
		if !m.Present() && now.Sub(m.otherProtocol) < r.cfg.DeadAfter {
			names = append(names, m.Addr.String())
		}
	}
	if slices.Sort(names); len(names) > maxNamed {
		return append(names[:maxNamed], fmt.Sprintf("%d more", len(names)-maxNamed))
	}
	return names
}
