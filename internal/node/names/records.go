package names

import (
	"github.com/kettle-swarm/kettle/internal/node/keep"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A keeper's records are named after the keys of their bindings.
var (
	promiseFolder  = keep.Folder{Path: "names/kept"}
	proposalFolder = keep.Folder{Path: "names/proposed", Provisional: true}
)

// promise is the record that this node keeps a published release, or a share of one. Files are those of the whole release.
type promise struct {
	Binding wire.Binding   `json:"binding"`
	Files   []source.Entry `json:"files"`
}

// Contents implements keep.Record.
func (p promise) Contents() *keep.Contents {
	b, listed := p.Binding, p.Files
	if b.Share > 0 {
		listed = wire.ShareOrder(listed)
	}
	files := filesOfShare(b, listed)
	r := inventory.NewRelease(source.Listing{Repo: b.Name, Commit: b.Commit(), Files: files}, []string{b.Tag}, b.ID)
	r.Published = true
	contents := keep.NewContents(r, files)
	contents.Listed = listed
	return contents
}

// proposalID names one attempt to bind a tag, for which a node keeps the files.
type proposalID struct {
	Nonce   uint32 `json:"nonce"`
	Attempt uint64 `json:"attempt"`
	// Site is the publisher's. The tag may be bound there, or in any site that comes before it in order of name.
	Site string `json:"site"`
}

// proposalRecord is the record that this node keeps a release until each of some proposals has been bound, or has lapsed.
type proposalRecord struct {
	promise
	Proposals []proposalID `json:"proposals"`
}

// savePromise saves a promise and its receipts. The caller holds promising.
func (c *copies) savePromise(key uint64, p promise) error {
	err := c.promises.Save(c.service.ctx, key, p)
	if err == nil {
		c.writeReceipts(key, p.Binding)
	}
	return err
}

// load takes in the records that have not been read yet. A promise that could not be read at the start may have the only list
// of its files, so each review tries again.
func (c *copies) load() error {
	promises, unread, err := c.promises.Load()
	if err != nil {
		return err
	}
	proposals, _, err := c.proposals.Load()
	for _, p := range promises {
		c.service.learn(p.Binding)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	inherit := func(key uint64, b wire.Binding) *keptCopy {
		if c.byKey[key] == nil {
			c.byKey[key] = &keptCopy{relied: true}
		}
		k := c.byKey[key]
		if k.binding.Name == "" {
			k.binding = b
		}
		return k
	}
	for _, key := range unread {
		inherit(key, wire.Binding{})
	}
	for key, p := range promises {
		k := inherit(key, p.Binding)
		k.promiseIsCurrent = k.binding == p.Binding
	}
	for key, p := range proposals {
		k := inherit(key, p.Binding)
		for _, id := range p.Proposals {
			k.open(id).saved = true
		}
	}
	for key, p := range promises {
		c.adoptMistaken(key, p)
	}
	return err
}
