package checker

import (
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/lab/history"
)

// checkIdentifiers is promise 2: whoever names a content, by whatever route it
// came, gives it the same identifier, and gives that to no other content.
func checkIdentifiers(x *history.Index, v *Verdict) {
	files, releases := newRegister(v), newRegister(v)
	unsure := newTruth(x)
	for _, a := range x.Adds {
		files.enter(naming{a.Node, a.File, x.File(a.File).Name, a.ID})
	}
	for _, s := range x.Samples {
		for _, progress := range s.Status.Files {
			if f, ok := x.FileOf(progress.Key); ok && !progress.ID.IsZero() && !unsure[f.SHA256] {
				files.enter(naming{s.Node, f.SHA256, f.Name, progress.ID.String()})
			}
		}
	}
	for i := range x.Pulls {
		p := &x.Pulls[i]
		if !p.Complete() || damagedAfter(x, p) {
			continue
		}
		var contents []string
		got := p.Got()
		for _, e := range got {
			files.enter(naming{p.Node, e.SHA256, e.Path, e.ID})
			contents = append(contents, e.Path+"\x00"+e.SHA256)
		}
		if _, ofFile := files.byID[p.ID]; ofFile && len(got) == 1 { // it was pulled as a file, not as a release
			files.enter(naming{p.Node, got[0].SHA256, p.Target, p.ID})
			continue
		}
		slices.Sort(contents)
		releases.enter(naming{p.Node, strings.Join(contents, "\x00"), p.Target, p.ID})
	}
}

// A naming is one node's statement that a content has an identifier.
type naming struct{ node, content, name, id string }

// A register compares each naming with the first of its content, and with the
// first of its identifier.
type register struct {
	verdict         *Verdict
	seen            map[naming]bool
	byContent, byID map[string]naming
}

func newRegister(v *Verdict) *register {
	return &register{v, map[naming]bool{}, map[string]naming{}, map[string]naming{}}
}

func (r *register) enter(n naming) {
	key := naming{node: n.node, content: n.content, id: n.id}
	if n.id == "" || r.seen[key] {
		return
	}
	r.seen[key] = true
	if first, ok := r.byContent[n.content]; ok {
		r.verdict.require(first.id == n.id, "%s calls %s %s, but %s calls it %s", n.node, n.name, short(n.id), first.node, short(first.id))
	} else {
		r.byContent[n.content] = n
	}
	if first, ok := r.byID[n.id]; !ok {
		r.byID[n.id] = n
	} else if first.content != n.content {
		r.verdict.require(false, "%s names both %s on %s and other content, %s on %s", short(n.id), n.name, n.node, first.name, first.node)
	}
}
