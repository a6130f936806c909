package history

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// Index answers the questions that readers of a history share.
type Index struct {
	*History
	// First is when the first pull started, and Last when the last one ended.
	First, Last time.Duration

	nodes   map[string]Node
	files   map[string]File
	keys    map[source.Key]File
	lives   map[string][]Life
	samples map[string][]Sample
	faults  map[string][]Fault
}

// NewIndex indexes a history, which must not change afterwards.
func NewIndex(h *History) *Index {
	x := &Index{
		History: h,
		nodes:   map[string]Node{},
		files:   map[string]File{},
		keys:    map[source.Key]File{},
		lives:   map[string][]Life{},
		samples: map[string][]Sample{},
		faults:  map[string][]Fault{},
	}
	for i, p := range h.Pulls {
		if i == 0 || p.Start < x.First {
			x.First = p.Start
		}
		x.Last = max(x.Last, p.End)
	}
	for _, n := range h.Nodes {
		x.nodes[n.Name] = n
	}
	for _, f := range h.Files {
		x.files[f.SHA256] = f
	}
	for _, l := range slices.SortedStableFunc(slices.Values(h.Lives), func(a, b Life) int { return cmp.Compare(a.Start, b.Start) }) {
		x.lives[l.Node] = append(x.lives[l.Node], l)
	}
	for _, s := range h.Samples {
		x.samples[s.Node] = append(x.samples[s.Node], s)
	}
	for _, samples := range x.samples {
		slices.SortStableFunc(samples, func(a, b Sample) int { return cmp.Compare(a.At, b.At) })
	}
	for _, f := range h.Faults {
		for _, victim := range f.Victims {
			x.faults[victim] = append(x.faults[victim], f)
		}
	}
	return x
}

// Clock returns a time as people are told it: in seconds since the first pull.
func (x *Index) Clock(at time.Duration) float64 { return (at - x.First).Seconds() }

// Node returns the node with the given name.
func (x *Index) Node(name string) Node { return x.nodes[name] }

// File returns the file with the given SHA-256.
func (x *Index) File(sha256 string) File { return x.files[sha256] }

// FileOf returns the file that a source key names. A URL key says nothing about
// content, so it names a file only if just one bare file has its size.
func (x *Index) FileOf(key source.Key) (File, bool) {
	f, known := x.keys[key]
	if !known {
		f = x.match(key)
		x.keys[key] = f
	}
	return f, f.SHA256 != ""
}

func (x *Index) match(key source.Key) (found File) {
	digest := key.Digest.String()
	for _, f := range x.Files {
		switch {
		case f.Size != key.Size:
		case key.Kind == source.SHA256 && f.SHA256 == digest,
			key.Kind == source.GitBlob && f.GitOID != "" && strings.HasPrefix(digest, f.GitOID):
			return f
		case key.Kind == source.URL && f.Bare:
			if found.SHA256 != "" {
				return File{}
			}
			found = f
		}
	}
	return found
}

// LivesOf returns a node's lives in order.
func (x *Index) LivesOf(node string) []Life { return x.lives[node] }

// SamplesOf returns a node's samples in order.
func (x *Index) SamplesOf(node string) []Sample { return x.samples[node] }

// SamplesIn returns the samples of one life in order. An answer may arrive
// after its daemon has died, so a life owns all samples until the next begins.
func (x *Index) SamplesIn(life Life) []Sample {
	samples := x.samples[life.Node]
	from := func(l Life) int {
		i, _ := slices.BinarySearchFunc(samples, l, func(s Sample, l Life) int { return cmp.Compare(s.At, l.Start) })
		return i
	}
	for _, next := range x.lives[life.Node] {
		if next.Start > life.Start {
			return samples[from(life):from(next)]
		}
	}
	return samples[from(life):]
}

// FaultsOf returns the faults of which a node was a victim.
func (x *Index) FaultsOf(node string) []Fault { return x.faults[node] }

// Healthy reports whether the lab left a pull's node alone while the pull ran.
// Faults of the hub and of other nodes leave a pull healthy.
func (x *Index) Healthy(p *Pull) bool {
	if p.Ending == Killed || p.Ending == Stopped || p.Earlier > 0 {
		return false
	}
	return !slices.ContainsFunc(x.faults[p.Node], func(f Fault) bool {
		return f.At <= p.End && max(f.At, f.Until) >= p.Start
	})
}

// Repeated reports whether a later pull took up the request of one that was killed.
func (x *Index) Repeated(p *Pull) bool {
	return p.Ending == Killed && slices.ContainsFunc(x.Pulls, func(later Pull) bool {
		return later.Node == p.Node && later.Start > p.Start && later.Start-later.Earlier == p.Start-p.Earlier
	})
}

// Got returns the delivered files that the pull asked for. Its destination may
// also hold those of earlier pulls.
func (p *Pull) Got() []Entry {
	wanted := map[string]bool{}
	for _, release := range p.Wanted {
		for _, e := range release.Files {
			wanted[e.Path] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(p.Delivered), func(e Entry) bool { return !wanted[e.Path] })
}

// Cell names one file in one site.
type Cell struct{ Site, File string }

// OriginBytes returns the file bytes that left the hub, abandoned responses
// included.
func (l HubLog) OriginBytes() map[Cell]int64 {
	bytes := map[Cell]int64{}
	for _, r := range l.Responses {
		if r.Sent > 0 {
			bytes[Cell{r.Site, r.File}] += r.Sent
		}
	}
	return bytes
}
