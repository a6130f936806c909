package names

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// The first release with shares counted a share's files in a list as that happened to be ordered. So a promise whose list is not in
// [wire.ShareOrder] has kept files of other shares in place of its own, and may have the last copy of those.
//
// The node fetches what its own share lacks, as for any damaged copy. It also becomes a keeper of those other shares, so that their
// files stay until the coordinator trims the copy, on the word of two keepers that have them.

var errMiscounts = errcode.New(errcode.Unavailable, "it runs an earlier release, which may keep the wrong files of this share; upgrade it")

// adoptMistaken takes on the shares of which a promise has kept files by mistake. The caller holds promising and mu.
func (c *copies) adoptMistaken(key uint64, p promise) {
	others := p.Binding.Division.MistakenFor(p.Binding.Share, p.Files)
	if len(others) == 0 {
		return
	}
	c.service.cfg.Log.Warn("an earlier release has kept the wrong files of a share; fetching the right ones", "name", p.Binding)
	share, files := p.Binding, wire.ShareOrder(p.Files)
	for _, share.Share = range others {
		other := registry.CopyKey(share)
		if c.byKey[other] == nil {
			c.promises.Restore(other, promise{share, files})
			c.byKey[other] = &keptCopy{binding: share, relied: true}
			c.mending = slices.Insert(c.mending, 0, other)
		}
	}
	c.mending = append(c.mending, key)
}

// saveMended saves the promises for the adopted shares, whole or not, and only then replaces those from which a start would adopt
// them again. The caller holds promising.
func (c *copies) saveMended() {
	for ; len(c.mending) > 0; c.mending = c.mending[1:] {
		key := c.mending[0]
		c.mu.Lock()
		k := c.byKey[key]
		var p promise
		if k != nil {
			p = promise{k.binding, c.kept.State(key).Listed}
		}
		c.mu.Unlock()
		if k != nil && c.savePromise(key, p) != nil {
			return
		}
	}
}

// mayMiscount reports whether a keeper's word may be about other files than those of a share. Files are those of the whole release.
func mayMiscount(reply wire.KeepReply, b wire.Binding, files []source.Entry) bool {
	if reply.InShareOrder || b.Share == 0 {
		return false
	}
	asTree := manifest.InOrder(files, func(a, b source.Entry) int { return manifest.ComparePaths(a.Path, b.Path) })
	return len(b.Division.MistakenFor(b.Share, asTree)) > 0
}
