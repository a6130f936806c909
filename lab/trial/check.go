package trial

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/lab/checker"
	"github.com/kettle-swarm/kettle/lab/history"
)

// waive takes some responses out of their sites' budgets. They still count as bytes that a node can have.
func waive(responses []history.Response, free func(history.Response) bool) {
	for i, response := range responses {
		if free(response) {
			responses[i].Sent, responses[i].Spared = 0, response.Spared+response.Sent
		}
	}
}

// waiveLostLoans waives what a site fetched only for another, if the other then lost it or fell silent before
// this site had done with the file. Promise 3 lets those pieces be fetched again.
func (r *record) waiveLostLoans(responses []history.Response) {
	last := map[history.Cell]time.Duration{}
	for _, response := range responses {
		cell := history.Cell{Site: response.Site, File: response.File}
		last[cell] = max(last[cell], response.Start)
	}
	waive(responses, func(loan history.Response) bool {
		abroad := func(machine int) bool { return siteName(r.trial.Machines[machine].Site) != loan.Site }
		if r.trial.WANRate == 0 || loan.Sent == 0 || r.called(span{loan.Start, loan.End}, func(c *call) bool {
			return !abroad(c.on) && c.moves() && r.asksFor(c, loan.File)
		}) {
			return false
		}
		since := span{loan.Start, last[history.Cell{Site: loan.Site, File: loan.File}]}
		return slices.ContainsFunc(r.events, func(e *happening) bool {
			return e.overlaps(since) && (e.Do == "cut-site" || slices.ContainsFunc(e.On, abroad))
		}) || slices.ContainsFunc(r.losses, func(l loss) bool {
			return abroad(l.on) && l.file == loan.File && since.overlaps(span{l.at, l.at})
		})
	})
}

// check completes the lab's history with the calls, and has the lab's checker judge it. That adds promises 3 and 4,
// the identifiers that daemons report, and that no daemon exits by itself.
func (r *record) check(h *history.History) {
	h.RestartGrace, h.SplitWait = restartGrace, r.trial.Silence
	waive(h.Hub.Responses, r.isSample)
	r.waiveOtherOwners(h.Hub.Responses)
	r.waiveLostLoans(h.Hub.Responses)
	// Those removals are not among the losses, and a site may still be lending to one that has only just finished.
	waive(h.Hub.Responses, func(late history.Response) bool { return r.emptied > 0 && late.Start > r.emptied })
	for _, c := range r.calls {
		node := h.Nodes[c.on].Name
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
		if p.Wanted = r.candidates(c); c.gave.Files != nil {
			p.Ending, p.Delivered = history.Exited, c.gave.Files
		}
		h.Pulls = append(h.Pulls, p)
	}
	h.Faults = slices.Concat(h.Faults, r.discards(h), r.abandonments(h))
	for i, f := range h.Faults {
		if f.Kind == history.Cut || f.Kind == history.Split { // The silence lasts until the daemons have dialled again.
			f.Until = min(f.Until, h.End) + redial
		}
		h.Faults[i].Until = min(f.Until, h.End)
	}
	for i, life := range h.Lives {
		h.Lives[i].LinkIn = max(0, life.LinkIn-r.unasked(h, life))
	}
	for _, verdict := range checker.Check(h).Verdicts {
		for _, violation := range slices.Compact(verdict.Examples()) {
			r.fail(verdict.Rule.String(), "%s", violation)
		}
	}
}

// discards returns a fault for each file that was removed from a store, or was written to through a link.
func (r *record) discards(h *history.History) (faults []history.Fault) {
	for _, loss := range r.losses {
		f := history.Fault{Kind: history.Remove, At: loss.at, Until: forever, File: loss.file}
		f.Victims = []string{h.Nodes[loss.on].Name}
		for _, c := range r.calls {
			if c.on == loss.on && c.from > loss.at && c.fresh && c.moves() && lists(c.gave, loss.file) {
				f.Until = min(f.Until, c.to)
			}
		}
		if loss.how == overwritten {
			f.Kind = history.Tamper
		}
		if loss.how != stalled {
			faults = append(faults, f)
		}
	}
	return faults
}

// abandonments returns a fault for each response whose unfinished pieces a site may have dropped. No live node has
// those, so promise 3 does not cover them.
func (r *record) abandonments(h *history.History) (faults []history.Fault) {
	for _, response := range h.Hub.Responses {
		fetcher := slices.IndexFunc(h.Nodes, func(n history.Node) bool { return n.IP == response.Client })
		if response.Sent == 0 || fetcher < 0 {
			continue
		}
		// The hub has sent the last byte some time before a busy or throttled daemon reads it.
		during := span{response.Start, response.End + time.Second}
		drop := func(machine int, at time.Duration) {
			faults = append(faults, history.Fault{
				Kind: history.Cancel, At: at, Until: at, File: response.File, Victims: []string{h.Nodes[machine].Name},
			})
		}
		// A daemon that gets no CPU takes the hub to have stalled, and says so.
		starved := r.happened(anyMachine, during, overload) && slices.ContainsFunc(r.losses, func(l loss) bool {
			return l.how == stalled && l.on == fetcher && l.file == response.File && during.overlaps(span{l.at, l.at})
		})
		if starved || r.happened(fetcher, during, "cut", "cut-in", "cut-out", "cut-origin") {
			drop(fetcher, response.End)
		}
		for _, c := range r.calls {
			lingering := span{c.to, c.to + linger}
			if (!c.ok() || c.quit) && lingering.overlaps(during) && r.asksFor(c, response.File) &&
				(c.on == fetcher || !r.wantedOn(fetcher, response.File, during)) { // It may be the caller's helper.
				drop(fetcher, response.End)
			}
		}
	}
	return faults
}

// unasked returns the most that can have entered a daemon's link although no pull on its machine lacked it: what it
// keeps of published releases, what it fetched for others, and what it had lost.
func (r *record) unasked(h *history.History, life history.Life) (bytes int64) {
	during := span{life.Start, life.End}
	machine := slices.IndexFunc(h.Nodes, func(n history.Node) bool { return n.Name == life.Node })
	for _, p := range r.publications(published, life.End) {
		bytes += p.size
	}
	for _, response := range h.Hub.Responses {
		if response.Client == h.Nodes[machine].IP && during.overlaps(span{response.Start, response.End}) &&
			!r.wantedOn(machine, response.File, span{response.Start, response.Start}) {
			bytes += response.Sent
		}
	}
	for _, loss := range r.losses {
		if loss.on == machine && during.overlaps(span{loss.at, loss.at}) {
			bytes += loss.size
		}
	}
	return bytes
}
