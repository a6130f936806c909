package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/lab/history"
)

// When a holder stops being alive, in the sense of promise 3. One that is
// paused stays alive, except for a file that has no slack.
const (
	// DeadAfterSilence applies to a node that is cut off, unless the
	// history names another time.
	DeadAfterSilence = 60 * time.Second
	// DeadAfterExit applies to a node that has left, or whose process has ended, with the same exception.
	DeadAfterExit = 10 * time.Second
	// spotSilence applies to a spot machine that is cut off from the rest of its site.
	spotSilence = 3 * time.Second

	// slackFrom is the size from which a file's slack has room for a piece.
	slackFrom = 7 << 18
)

// holders are the nodes of one site that may hold pieces of one file.
type holders struct {
	x    *history.Index
	file history.File
	sent responses
	// pulls are those that wanted the file.
	pulls []*history.Pull
	// since is when each node first wanted the file, fetched some of it or was given it.
	since map[string]time.Duration
	// most bounds what each node can have held alone: the file, or for a helper what it fetched.
	most map[string]int64
	// added is when the site first got the whole file from outside.
	added time.Duration
}

func newHolders(x *history.Index, cell history.Cell, sent responses) *holders {
	h := &holders{x: x, file: x.File(cell.File), sent: sent, since: map[string]time.Duration{}, added: forever}
	h.most = map[string]int64{}
	enter := func(node string, at time.Duration, bytes int64) {
		h.most[node] += bytes
		if since, ok := h.since[node]; !ok || at < since {
			h.since[node] = at
		}
	}
	for i := range x.Pulls {
		if p := &x.Pulls[i]; x.Node(p.Node).Site == cell.Site && wants(p, cell.File) {
			h.pulls = append(h.pulls, p)
			enter(p.Node, p.Start, h.file.Size)
		}
	}
	for _, r := range sent { // A helper fetches what it does not want.
		if i := slices.IndexFunc(x.Nodes, func(n history.Node) bool { return n.IP != "" && n.IP == r.Client }); i >= 0 {
			enter(x.Nodes[i].Name, r.Start, r.Sent)
		}
	}
	for _, a := range x.Adds {
		if x.Node(a.Node).Site == cell.Site && a.File == cell.File {
			h.added = min(h.added, a.At)
			enter(a.Node, a.At, h.file.Size)
		}
	}
	return h
}

func wants(p *history.Pull, file string) bool {
	return slices.ContainsFunc(p.Wanted, func(r history.Release) bool {
		return slices.ContainsFunc(r.Files, func(e history.Entry) bool { return e.SHA256 == file })
	})
}

// An absence is a time in which a node's pieces are lost to the site. An empty
// one marks a crash, which loses only what was not yet durable.
type absence struct{ from, to time.Duration }

func (h *holders) silence() time.Duration { return cmp.Or(h.x.DeadAfter, DeadAfterSilence) }

// deadAfter returns how long a fault must silence a node before it is dead. A paused spot machine still accepts connections, and
// the short time needs a coordinator that has the rest of the site.
func (h *holders) deadAfter(node string, f history.Fault) time.Duration {
	n := h.x.Node(node)
	remains := func(other history.Node) bool { return other.Site == n.Site && !slices.Contains(f.Victims, other.Name) }
	if n.Spot && f.Kind != history.Pause && slices.ContainsFunc(h.x.Nodes, remains) {
		return min(h.silence(), spotSilence)
	}
	return h.silence()
}

func (h *holders) absences(node string) (all []absence) {
	lives := h.x.LivesOf(node)
	for i, life := range lives {
		back := forever
		if i+1 < len(lives) {
			back = lives[i+1].Start
		}
		if life.Ending == history.Outlived {
			continue
		}
		end := life.End
		if life.Ending == history.Stopped {
			end = h.left(life)
		}
		all = append(all, absence{end, end})
		if dead := end + cmp.Or(h.x.RestartGrace, DeadAfterExit); dead < back {
			all = append(all, absence{dead, back})
		}
	}
	for _, f := range h.x.FaultsOf(node) {
		switch silence := h.deadAfter(node, f); {
		case !f.Concerns(h.file.SHA256):
		case f.Kind == history.Remove:
			all = append(all, absence{f.At, f.Until})
		case f.Kind.DamagesDisk(): // it may go on reporting what it no longer has
			all = append(all, absence{f.At, forever})
		case f.Kind == history.FillDisk, f.Kind == history.Cancel: // pieces in flight are dropped
			all = append(all, absence{f.At, f.At})
		case !f.Kind.Silences() || f.Until-f.At <= silence:
		case f.Kind == history.Pause && h.file.Size >= slackFrom: // nobody knows of what it had not reported
			all = append(all, absence{f.At + silence, f.At + silence})
		default:
			all = append(all, absence{f.At + silence, f.Until})
		}
	}
	return all
}

// left returns when a daemon that was stopped left its site: at the signal, which is before its process ends.
func (h *holders) left(life history.Life) time.Duration {
	for _, f := range h.x.FaultsOf(life.Node) {
		if f.Kind == history.Stop && life.Start <= f.At && f.At <= life.End {
			return f.At
		}
	}
	return life.End
}

// lost returns the origin bytes that losses of holders account for.
//
// A loss excuses at most what the site had received by then and cannot be shown
// to hold still, and only bytes that were sent between it and the next loss. So
// a hundred nodes dying together excuse no more than one does, and no death
// excuses anything while one live node has the whole file.
func (h *holders) lost() (excused int64) {
	absences := map[string][]absence{}
	var losses []time.Duration
	for node, since := range h.since {
		absences[node] = h.absences(node)
		for _, a := range absences[node] {
			if a.from >= since {
				losses = append(losses, a.from)
			}
		}
	}
	slices.Sort(losses)
	losses = append(slices.Compact(losses), forever)
	for i, at := range losses[:len(losses)-1] {
		if sent := h.sent.between(at, losses[i+1]); sent > 0 {
			var gone int64
			for node, away := range absences {
				if slices.ContainsFunc(away, func(a absence) bool { return a.from <= at }) {
					gone += h.most[node]
				}
			}
			excused += min(sent, gone, max(0, h.supplied(at)-h.safe(at, absences)))
		}
	}
	return excused
}

// supplied returns the most of the file that the site can have had at a time.
func (h *holders) supplied(at time.Duration) int64 {
	if h.added <= at {
		return h.file.Size
	}
	supplied := h.sent.between(-forever, at)
	for node := range h.since { // other sites may have sent the rest
		supplied = max(supplied, h.held(node, at))
	}
	return min(supplied, h.file.Size)
}

// safe returns the most of the file that any one live node held at a time.
func (h *holders) safe(at time.Duration, absences map[string][]absence) (most int64) {
	for node := range h.since {
		if !slices.ContainsFunc(absences[node], func(a absence) bool { return a.from <= at && at < a.to }) {
			most = max(most, h.held(node, at))
		}
	}
	if h.file.Unranged && most < h.file.Size {
		return 0 // the rest cannot be had without the start
	}
	return most
}

// held returns how much of the file a node is known to have held at a time.
func (h *holders) held(node string, at time.Duration) (known int64) {
	if slices.ContainsFunc(h.x.Adds, func(a history.Add) bool { return a.Node == node && a.File == h.file.SHA256 && a.At <= at }) {
		return h.file.Size
	}
	for _, p := range h.pulls {
		if p.Node == node {
			known = max(known, h.told(p, at))
		}
	}
	for _, s := range slices.Backward(h.x.SamplesOf(node)) {
		if s.At > at {
			continue
		}
		for _, progress := range s.Status.Files {
			if f, _ := h.x.FileOf(progress.Key); f == h.file {
				return max(known, progress.Held)
			}
		}
	}
	return known
}

// told returns how much of the file a pull had said by a time that it held. It
// reports one sum, of which all its other files may be a part.
func (h *holders) told(p *history.Pull, at time.Duration) (held int64) {
	if p.Complete() && p.End <= at && slices.ContainsFunc(p.Delivered, func(e history.Entry) bool { return e.SHA256 == h.file.SHA256 }) {
		return h.file.Size
	}
	for _, sum := range p.Held {
		if sum.At <= at && len(p.Wanted) == 1 {
			held = max(0, sum.Bytes-(p.Wanted[0].Size()-h.file.Size))
		}
	}
	return held
}

// cutOff returns the origin bytes that long partitions account for. A minority that
// was told not to wait for ever may in the end fetch one copy.
func (h *holders) cutOff() (excused int64) {
	wait := h.x.SplitWait
	if wait == 0 {
		return 0
	}
	for _, f := range h.x.Faults {
		involved := slices.ContainsFunc(f.Victims, func(node string) bool { _, ok := h.since[node]; return ok })
		if (f.Kind == history.Cut || f.Kind == history.Split) && involved && f.Until-f.At > wait {
			excused += min(h.file.Size, h.sent.between(f.At+wait, f.Until))
		}
	}
	return excused
}

// renewals counts the pulls of a file with no validator that began after all
// earlier ones had ended. Nothing tells them that an old copy is still right.
func (h *holders) renewals() (count int64) {
	if !h.file.Unvalidated {
		return 0
	}
	var busyUntil time.Duration
	for i, p := range slices.SortedFunc(slices.Values(h.pulls), func(a, b *history.Pull) int { return cmp.Compare(a.Start, b.Start) }) {
		if i > 0 && p.Start > busyUntil {
			count++
		}
		busyUntil = max(busyUntil, p.End)
	}
	return count
}
