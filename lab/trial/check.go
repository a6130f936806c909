package trial

import (
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/lab/checker"
	"github.com/kettle-swarm/kettle/lab/history"
)

// withoutProofs leaves out the samples by which a repository proves that it has a file that is private in another.
// They are short ranges, and may cost a site a twentieth of the file for each repository and coordinator.
func (r *record) withoutProofs(responses []history.Response) []history.Response {
	if !r.everPrivate() {
		return responses
	}
	const proof, piece = commonSize / 20, mib / 4
	spent := map[string]int64{}
	return slices.DeleteFunc(responses, func(sample history.Response) bool {
		if !strings.HasSuffix(sample.Path, common) || sample.Length >= piece/16 {
			return false
		}
		coordinators := 1
		for _, e := range r.events {
			if e.from < sample.Start && !strings.HasPrefix(e.Do, "hub-") {
				coordinators += 2 // One may take over when the fault strikes, and one when it ends.
			}
		}
		spent[sample.Site] += sample.Sent
		return spent[sample.Site] <= int64(proof*len(repos)*coordinators)
	})
}

// starvedFetches returns a loss for each response that was asked for again after an overload. A daemon that gets no CPU
// takes the hub to have stalled, and drops the piece that it had begun.
func (r *record) starvedFetches(h *history.History) (losses []history.Fault) {
	type request struct {
		site, file string
		offset     int64
	}
	earlier := map[request]history.Response{}
	for _, again := range h.Hub.Responses {
		first, repeated := earlier[request{again.Site, again.File, again.Offset}]
		earlier[request{again.Site, again.File, again.Offset}] = again
		for _, node := range h.Nodes {
			if repeated && first.Sent > 0 && node.IP == first.Client &&
				r.happened(anyMachine, span{first.Start, first.End + time.Second}, overload) {
				loss := history.Fault{Kind: history.Cancel, At: first.End, Until: first.End, Victims: []string{node.Name}}
				losses = append(losses, loss)
			}
		}
	}
	return losses
}

// check completes the lab's history with the calls, and has the lab's checker judge it. That adds promises 3 and 4,
// the identifiers that daemons report, and that no daemon exits by itself.
func (r *record) check(h *history.History) {
	h.RestartGrace = restartGrace
	h.Hub.Responses = r.withoutProofs(h.Hub.Responses)
	for i := range h.Lives { // A link also carries what its machine keeps or relays, which no pull accounts for.
		h.Lives[i].LinkIn = 0
	}
	for _, c := range r.calls {
		node := h.Nodes[c.on].Name
		lose := func(kind history.FaultKind, at time.Duration) {
			h.Faults = append(h.Faults, history.Fault{Kind: kind, At: at, Until: at, Victims: []string{node}})
		}
		if r.discards(c) || r.trial.Machines[c.on].cramped() || r.happened(c.on, c.span, "fill-disk") {
			lose(history.Tamper, c.from)
			lose(history.Tamper, c.to)
		}
		if c.Do == "add" || c.Do == "publish" {
			for _, e := range c.asked.Files {
				h.Adds = append(h.Adds, history.Add{At: c.from, Node: node, File: e.SHA256})
			}
		}
		if !c.moves() {
			continue
		}
		// The model has judged how calls ended, and what they delivered. The checker needs to know who had what.
		p := history.Pull{Node: node, Target: c.Target, Start: c.from, End: c.to, Ending: history.Stopped}
		if c.gave.Files != nil {
			p.Ending, p.Wanted, p.Delivered = history.Exited, []history.Release{c.gave}, c.gave.Files
		} else {
			for _, version := range r.versions(c.Target) {
				p.Wanted = append(p.Wanted, c.wanted(version))
			}
			lose(history.Cancel, c.to)
		}
		h.Pulls = append(h.Pulls, p)
	}
	for _, f := range h.Faults {
		if f.Kind == history.Cut { // A fetcher that loses the hub drops the pieces that it had begun.
			h.Faults = append(h.Faults, history.Fault{Kind: history.Cancel, At: f.At, Until: f.At, Victims: f.Victims})
		}
	}
	h.Faults = append(h.Faults, r.starvedFetches(h)...)
	for i, f := range h.Faults {
		if f.Kind == history.Cut || f.Kind == history.Split { // The silence lasts until the daemons have dialled again.
			f.Until = min(f.Until, h.End) + redial
		}
		h.Faults[i].Until = min(f.Until, h.End)
	}
	for _, verdict := range checker.Check(h).Verdicts {
		for _, violation := range slices.Compact(verdict.Examples()) {
			r.fail(verdict.Rule.String(), "%s", violation)
		}
	}
}
