package sim

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// release is a repository on the hub.
type release struct {
	question wire.Question
	listing  *source.Listing
	want     wire.Want
	size     int64
}

func newRelease(index int, sizes []int64) *release {
	repo := fmt.Sprint("org/r", index)
	r := &release{
		question: wire.Question{Target: source.Target{Repo: repo, Revision: source.DefaultRevision}},
		listing:  &source.Listing{Repo: repo, Commit: "c0ffee", Taken: epoch},
		want:     wire.Want{Release: uint64(index + 1), Origin: true},
	}
	for i, size := range sizes {
		key := source.Key{Kind: source.SHA256, Digest: manifest.Hash{byte(i), byte(index), 31: byte(i >> 8)}, Size: size}
		r.listing.Files, r.size = append(r.listing.Files, source.Entry{Path: fileName(key), Key: key}), r.size+size
	}
	return r
}

func fileName(key source.Key) string {
	return fmt.Sprintf("r%d/f%d", key.Digest[1], int(key.Digest[31])<<8|int(key.Digest[0]))
}

// pull is a caller who waits for a release.
type pull struct {
	*release
	machine *machine
	began   time.Duration
	ended   time.Duration // zero until it has all its files
	lacks   []source.Key
	wanted  int // how many of those, from the first, its node has been told of
	// asking is set until the listing has come, and wanting from then on. Neither
	// is while no process runs.
	asking, wanting bool
}

func (m *machine) pull(spec Pull) {
	w := m.world
	p := &pull{release: w.releases[spec.Release], machine: m, began: w.now}
	if spec.Files != nil { // As in the daemon, another set of files is another release.
		p.release = new(*p.release)
		p.want.Release += uint64(crc32.ChecksumIEEE(fmt.Append(nil, spec.Files)))
	}
	for i, e := range p.listing.Files {
		if spec.Files != nil && !slices.Contains(spec.Files, i) {
			continue
		}
		p.lacks = append(p.lacks, e.Key)
		if m.rack != nil {
			m.rack.wanted[e.Key] = true
		}
	}
	m.pulls = append(m.pulls, p)
	w.meter.ask(p, spec)
	w.say(m.name, "pulls %s", p.listing.Repo)
	if m.process != nil {
		p.resume()
	} else if !m.booted && spec.Node >= m.site.Nodes-m.site.Spares {
		m.boot()
	}
	if spec.Cancel > 0 {
		w.await(spec.Cancel, p.cancel)
	}
}

func (p *pull) resume() {
	host := p.machine.process
	p.asking = true
	p.machine.world.waiting++
	host.post(func() { host.core.Ask(p.question) })
}

func (p *pull) suspend() {
	if p.asking || p.wanting {
		p.asking, p.wanting = false, false
		p.machine.world.waiting--
	}
}

func (p *pull) end() {
	p.suspend()
	p.machine.pulls = slices.DeleteFunc(p.machine.pulls, func(other *pull) bool { return other == p })
}

func (p *pull) cancel() {
	if len(p.lacks) == 0 {
		return
	}
	p.machine.world.say(p.machine.name, "cancels its pull of %s", p.listing.Repo)
	p.end()
	if host := p.machine.process; host != nil {
		host.post(func() {
			host.core.Withdraw(p.question)
			for _, key := range p.lacks {
				host.core.Want(key, wire.Want{})
			}
		})
	}
}

// Answered implements core.Host.
func (p *process) Answered(answer *wire.Answer) {
	if why := answer.Problem; why != nil {
		if !why.Passing() {
			p.world.fail("%s's lookup failed: %v", p.name, why)
		}
		return
	}
	if answer.Remembered && p.hubAlwaysWell() {
		p.world.fail("%s was given a remembered listing, though the hub has never failed it", p.name)
	}
	if answer.Remembered && answer.Listing.Private && answer.Lasted == 0 && !p.world.hasFault(p.site, hubFailures...) {
		p.world.fail("%s was given a private listing with no yes from a hub that answers its site", p.name)
	}
	p.disk.listings[answer.Question] = answer.Listing
	p.post(func() {
		for _, pull := range p.pulls {
			if pull.asking && pull.question == answer.Question {
				pull.asking, pull.wanting = false, true
				pull.wanted = 0
				pull.fillWindow()
			}
		}
	})
}

// fillWindow has the node want as many more files as Scenario.Window allows.
func (p *pull) fillWindow() {
	want := p.want
	want.Credential = p.machine.credential
	room := cmp.Or(p.machine.world.Window, math.MaxInt64)
	for i, key := range p.lacks {
		if room -= key.Size; !p.wanting || (room < 0 && i > 0) {
			return
		}
		if i == p.wanted {
			p.wanted++
			p.machine.process.core.Want(key, want)
		}
	}
}

// deliver hands a sealed file to the pull that waits for it.
func (p *process) deliver(key source.Key) {
	p.world.meter.seal(p.machine, key)
	for _, pull := range slices.Clone(p.pulls) {
		i := slices.Index(pull.lacks, key)
		if !pull.wanting || i < 0 || i >= pull.wanted {
			continue
		}
		pull.wanted--
		p.post(func() {
			p.core.Want(key, wire.Want{})
			pull.fillWindow()
		})
		if pull.lacks = slices.Delete(pull.lacks, i, i+1); len(pull.lacks) > 0 {
			continue
		}
		w := p.world
		w.say(p.name, "has %s", pull.listing.Repo)
		pull.ended = w.now
		w.result.Longest = max(w.result.Longest, w.now-pull.began)
		if pull.end(); !p.struck {
			w.judgeWait(p.machine, w.now-pull.began)
		}
	}
}

// Failed implements core.Host. No simulated fault is a reason to give up.
func (p *process) Failed(key source.Key, why *errcode.Error) {
	p.world.fail("%s's pull of %s failed: %v", p.name, fileName(key), why)
}

// Lookup implements core.Host.
func (p *process) Lookup(m *wire.Lookup) {
	asks := slices.ContainsFunc(p.pulls, func(pull *pull) bool { return pull.asking && pull.question == m.Question })
	if !asks && !m.ForOthers {
		return
	}
	answer, takes := &wire.Answer{Question: m.Question, Stamp: m.Stamp, Problem: p.world.refusal(&p.site.hub)}, p.site.HubDelay
	if p.hubSilent() {
		answer.Problem, takes = stalled(), lookupPatience
	}
	if answer.Problem == nil {
		i := slices.IndexFunc(p.world.releases, func(r *release) bool { return r.question == m.Question })
		answer.Listing = p.world.releases[i].listing
	}
	p.later(takes, func() { p.core.Send(answer) })
}

// Recall implements core.Host.
func (p *process) Recall(q wire.Question) {
	p.later(diskDelay, func() { p.core.Send(&wire.Memory{Question: q, Listing: p.disk.listings[q]}) })
}

// Refused implements core.Host. The simulated hub refuses nobody, so all that a node may hear is that a private release is not public.
func (p *process) Refused(r wire.Refusal) {
	closes := func(of *release) bool {
		return of.listing.Private && r == wire.Refusal{Target: of.question.Target, Hub: of.question.Hub, Extent: wire.RepoRefused}
	}
	if !slices.ContainsFunc(p.world.releases, closes) {
		p.world.fail("%s heard of a refusal of %s by the hub %q", p.name, r.Target, r.Hub)
	}
}

// Probe implements core.Host.
func (p *process) Probe() {
	if !p.hubSilent() && p.site.hub.faults[HubDown] == 0 {
		p.later(p.site.HubDelay, func() { p.core.Send(&wire.Probe{}) })
	}
}
