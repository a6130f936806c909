package node

import (
	"context"
	"time"
)

// keepsPause is the longest that the site goes on remembering a machine for files that it no longer keeps.
const keepsPause = 30 * time.Second

// keepsFiles reports whether the store may have files that are never evicted.
func (n *Node) keepsFiles() bool {
	for item := range n.catalog.All() {
		if item.Added() {
			return true
		}
	}
	pins, pinErr := n.collector.Pins()
	additions, _ := n.collector.Additions() // It fails only if Pins does.
	published, err := n.names.Kept()
	return len(pins)+len(additions)+len(published) > 0 || pinErr != nil || err != nil
}

// noteKept tells the site at once that something has become kept. It is safe for concurrent use.
func (n *Node) noteKept() {
	select {
	case n.keptChanged <- struct{}{}:
	default:
	}
}

// watchKeeps tells the core whether this machine must be remembered if it leaves, until ctx ends.
func (n *Node) watchKeeps(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.keptChanged:
		case <-time.After(keepsPause):
		}
		keeps := n.keepsFiles()
		if n.loop.Call(func() { n.core.SetKeeps(keeps) }) == nil && !keeps && n.keepsFiles() {
			n.noteKept() // An addition came in between.
		}
	}
}
