package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/lab/history"
)

// checkResumes is promise 4. What a node reported as held before a restart is
// not fetched afterwards, by three accounts: its own, the hub's and its link's.
func checkResumes(x *history.Index, v *Verdict) {
	checkHeldExists(x, v)
	flips := countFlips(x)
	for _, node := range x.Nodes {
		lives := x.LivesOf(node.Name)
		for i := 1; i < len(lives); i++ {
			r := restart{x: x, node: node, life: lives[i], held: map[string]int64{}, received: map[string]int64{}}
			r.recall(lives[:i], flips)
			r.checkFiles(v)
			r.checkPulls(v, lives[i-1], flips)
			r.checkLink(v)
		}
	}
}

// checkHeldExists catches a node that counts bytes which cannot have reached it,
// because the hub had not sent that many to anybody. A wrongly counted piece
// that escapes this check ends in a wrong file, and breaks promise 1.
func checkHeldExists(x *history.Index, v *Verdict) {
	type step struct {
		at    time.Duration
		total int64
	}
	supply := map[string][]step{}
	for _, r := range x.Hub.Responses {
		supply[r.File] = append(supply[r.File], step{r.Start, r.Sent + r.Spared})
	}
	for _, a := range x.Adds {
		supply[a.File] = append(supply[a.File], step{-forever, x.File(a.File).Size})
	}
	for _, steps := range supply {
		slices.SortFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
		for i := 1; i < len(steps); i++ {
			steps[i].total += steps[i-1].total
		}
	}
	caught := map[string]bool{}
	for _, s := range x.Samples {
		for _, progress := range s.Status.Files {
			f, ok := x.FileOf(progress.Key)
			steps, most := supply[f.SHA256], int64(0)
			if i, _ := slices.BinarySearchFunc(steps, s.At+1, func(s step, t time.Duration) int { return cmp.Compare(s.at, t) }); i > 0 {
				most = min(f.Size, steps[i-1].total)
			}
			if ok && progress.Held > most && !caught[s.Node] {
				caught[s.Node] = true
				v.require(false, "%s reported %d bytes of %s as held at %.1f s, when at most %d can have reached it",
					s.Node, progress.Held, f.Name, x.Clock(s.At), most)
			}
		}
	}
}

// A restart is a life that follows another.
type restart struct {
	x    *history.Index
	node history.Node
	life history.Life
	// held is what the node must still have had of each file when the life began,
	// and received what it says that it got during the life.
	held, received map[string]int64
}

func (r *restart) recall(earlier []history.Life, flips flips) {
	for _, life := range earlier {
		for _, s := range r.x.SamplesIn(life) {
			for _, progress := range s.Status.Files {
				// A wrong digest puts every piece in doubt, held or not.
				if f, ok := r.x.FileOf(progress.Key); ok && !f.Unvalidated && flips[history.Cell{Site: r.node.Site, File: f.SHA256}] == 0 {
					r.held[f.SHA256] = max(r.held[f.SHA256], progress.Held-r.destroyed(f, s.At))
				}
			}
		}
	}
	for _, s := range r.x.SamplesIn(r.life) {
		for _, progress := range s.Status.Files {
			if f, ok := r.x.FileOf(progress.Key); ok {
				got := progress.Received
				r.received[f.SHA256] = max(r.received[f.SHA256], got.Origin+got.Site+got.Remote)
			}
		}
	}
}

// destroyed returns the most of a file that faults can have taken from what the
// node reported at a time. Rot goes unnoticed for a while, so it counts even if
// it came before the report.
func (r *restart) destroyed(f history.File, reported time.Duration) (bytes int64) {
	piece := manifest.LayoutOf(f.Size).PieceLength
	for _, fault := range r.x.FaultsOf(r.node.Name) {
		switch {
		case !fault.Kind.DamagesDisk() || !fault.Concerns(f.SHA256) || fault.At > r.life.End:
		case (fault.Kind == history.Wipe || fault.Kind == history.Remove) &&
			max(fault.At, fault.Until) < reported-time.Second: // an answer may be in flight
		case fault.Kind == history.Rot && fault.Bytes > 0:
			bytes += (fault.Bytes + 2*piece - 2) / piece * piece
		default:
			return f.Size
		}
	}
	return bytes
}

func (r *restart) checkFiles(v *Verdict) {
	for _, sum := range slices.Sorted(maps.Keys(r.held)) {
		f, held := r.x.File(sum), r.held[sum]
		if held == 0 {
			continue
		}
		fetched := max(r.received[sum], r.fromOrigin(f))
		v.require(fetched <= f.Size-held, "%s held %s of %s, yet after its restart at %.1f s it fetched %s, %d bytes more than it lacked",
			r.node.Name, size(held), f.Name, r.x.Clock(r.life.Start), size(fetched), fetched-(f.Size-held))
	}
}

// fromOrigin returns how many distinct bytes of a file the hub sent to the node
// because it asked for them.
func (r *restart) fromOrigin(f history.File) (distinct int64) {
	if r.node.IP == "" || f.Unranged {
		return 0
	}
	var mine responses
	for _, resp := range r.x.Hub.Responses {
		if resp.Client == r.node.IP && resp.File == f.SHA256 && resp.Spoiled == "" && resp.Start >= r.life.Start && resp.Start <= r.life.End {
			mine = append(mine, resp)
		}
	}
	slices.SortFunc(mine, func(a, b history.Response) int { return cmp.Compare(a.Offset, b.Offset) })
	var covered int64
	for _, resp := range mine {
		distinct += max(0, resp.Offset+resp.Sent-max(covered, resp.Offset))
		covered = max(covered, resp.Offset+resp.Sent)
	}
	return distinct
}

// checkPulls holds the node to what its pulls told their users before it went down.
func (r *restart) checkPulls(v *Verdict, before history.Life, flips flips) {
	for i := range r.x.Pulls {
		p := &r.x.Pulls[i]
		if p.Node != r.node.Name || len(p.Wanted) != 1 {
			continue
		}
		var told history.Held
		for _, h := range p.Held {
			if h.At >= before.Start && h.At < r.life.Start {
				told = h
			}
		}
		held, fetched := told.Bytes, int64(0)
		counted := map[string]bool{}
		for _, e := range p.Wanted[0].Files {
			f := r.x.File(e.SHA256)
			held -= r.destroyed(f, told.At)
			if f.Unvalidated || flips[history.Cell{Site: r.node.Site, File: f.SHA256}] > 0 {
				held -= f.Size
			}
			if !counted[e.SHA256] {
				counted[e.SHA256] = true
				fetched += min(r.received[e.SHA256], f.Size)
			}
		}
		if held > 0 {
			v.require(fetched <= p.Wanted[0].Size()-held, "%s reported %s as held, yet after the restart at %.1f s the node fetched %s of its %s",
				describe(r.x, p), size(held), r.x.Clock(r.life.Start), size(fetched), size(p.Wanted[0].Size()))
		}
	}
}

// checkLink catches a node that fetches from peers what it held, and does not
// admit it. The kernel also counts handshakes and the endgame's duplicates, so this
// account is a coarse one: it lets pass half of what was held.
func (r *restart) checkLink(v *Verdict) {
	var held, lacked int64
	for _, f := range r.x.Files {
		if slices.ContainsFunc(r.x.Pulls, func(p history.Pull) bool {
			return p.Node == r.node.Name && p.Start <= r.life.End && wants(&p, f.SHA256)
		}) {
			held += r.held[f.SHA256]
			lacked += f.Size - r.held[f.SHA256]
		}
	}
	spoiled := slices.ContainsFunc(r.x.Hub.Responses, func(resp history.Response) bool { return resp.Site == r.node.Site && resp.Spoiled != "" })
	if r.life.LinkIn == 0 || held == 0 || spoiled {
		return
	}
	const (
		idle = 4 << 20
		// framing is what the headers of Ethernet, IP and TCP take of every packet, and about
		// half of what enters a busy coordinator. TLS is left out: acknowledgements have none.
		framing = 14 + 20 + 32
	)
	overhead := r.life.LinkPackets*framing + lacked/5 + idle
	v.require(r.life.LinkIn <= lacked+overhead+held/2, "%s held %s and lacked %s, yet %s entered its link, in %d packets, after its restart at %.1f s",
		r.node.Name, size(held), size(lacked), size(r.life.LinkIn), r.life.LinkPackets, r.x.Clock(r.life.Start))
}
