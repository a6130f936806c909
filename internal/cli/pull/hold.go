package pull

import (
	"os"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/hold"
)

// Held is what a pull with [Request.Hold] has been given.
type Held struct {
	// Folder belongs to the node, and is read-only.
	Folder string
	// Source is where its files are outside the job, which differs under [hold.Terms.Mounted].
	Source string
	// Lock is set for a job. The hold lasts until it is closed, or the process ends.
	Lock    *os.File
	Target  source.Target
	Listing source.Listing
	// Files are those of the listing that the folder has.
	Files []source.Entry
	// Layers are the hashes of their pieces, for a job.
	Layers map[source.Key][]manifest.Hash
	// Token is the one with which the listing was looked up.
	Token string
	// Path is as in [source.Address].
	Path string
}

// Held describes the hold once Run has succeeded.
func (p *Pull) Held() Held { return p.held }

// hold has the node put the chosen files into a folder of its own. A node that has restarted may have dropped an
// unfinished folder, so every attempt asks for them all.
func (p *Pull) hold(remote *local.Pull) error {
	var want []int
	for i, e := range remote.Listing.Files {
		if p.request.Filter.Match(e.Path) {
			want = append(want, i)
		}
	}
	layers := map[source.Key][]manifest.Hash{}
	held, err := remote.Hold(want, *p.request.Hold, p.observer.Progress, func(s local.Sealed) error {
		if err := p.checkSealed(s); err != nil {
			return err
		}
		layers[s.Entry.Key] = s.Layer
		if s.NoHandoff != "" {
			p.noteCopying(s.NoHandoff)
		}
		p.record(&s, File{Path: s.Entry.Path, Size: s.Entry.Key.Size, ID: s.ID})
		return nil
	})
	p.held = Held{held.Folder, held.Folder, held.Lock, p.request.Target, remote.Listing, p.plan.Files, layers, p.request.Token, p.request.Path}
	p.held.Listing.Published = p.published // A later attempt asks by the commit, and so learns nothing of a tag or an alias.
	if p.request.Hold.Mounted {
		p.held.Source = hold.MountSource(held.Folder)
	}
	return err
}
