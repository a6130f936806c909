package checker

import (
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/lab/history"
)

// recovery is how long a node must have been well again before a pull that is
// still running on it counts as hung.
const recovery = 30 * time.Second

// checkFinishes demands that no daemon dies by itself, and that a pull ends as
// its scenario expects if its node was left alone or has recovered.
func checkFinishes(x *history.Index, v *Verdict) {
	for _, life := range x.Lives {
		if life.Ending == history.Exited {
			v.require(false, "the daemon of %s exited by itself at %.1f s", life.Node, x.Clock(life.End))
		}
	}
	for i := range x.Pulls {
		p := &x.Pulls[i]
		switch {
		case p.Expect == history.Failure: // waiting is as right as failing
		case !p.Complete() && !x.Healthy(p) && !recovered(x, p):
		case p.Ending == history.Outlived:
			v.require(false, "%s was still running after %.0f s%s", describe(x, p), p.Wait().Seconds(), lastWords(p))
		default:
			v.require(p.Complete() || p.Expect == history.Either, "%s failed with code %d%s", describe(x, p), p.Exit, lastWords(p))
		}
	}
}

// recovered reports whether a pull's node was well again in time for it.
func recovered(x *history.Index, p *history.Pull) bool {
	by := p.End
	switch p.Ending {
	case history.Killed, history.Stopped:
		return false
	case history.Outlived:
		by -= recovery
	case history.Exited:
	}
	for _, f := range x.FaultsOf(p.Node) {
		overlaps := f.At <= p.End && max(f.At, f.Until) >= p.Start
		mayFail := p.Ending == history.Exited && (f.Kind == history.Cancel || f.Kind == history.FillDisk || f.Kind.DamagesDisk())
		if overlaps && (mayFail || max(f.At, f.Until) > by) {
			return false
		}
	}
	return slices.ContainsFunc(x.LivesOf(p.Node), func(l history.Life) bool {
		return l.Start <= by && (l.End >= p.End || l.Ending == history.Outlived)
	})
}

func lastWords(p *history.Pull) string {
	output := strings.TrimSpace(p.Output)
	if output == "" {
		return ""
	}
	return ": " + output[strings.LastIndex(output, "\n")+1:]
}
