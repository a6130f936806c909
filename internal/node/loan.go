package node

import (
	"os"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
)

// ExpectRoom tells those who find no room that a loan may end after some time.
func (n *Node) ExpectRoom(after time.Duration) { n.collector.ExpectRoom(after) }

// Share is [storage.Store.Share].
func (n *Node) Share(key source.Key, data *os.File, verified storage.Version, to storage.Recipient, link func() error) error {
	return n.store.Share(key, data, verified, to, link)
}

// WithSum is [storage.Store.WithSum].
func (n *Node) WithSum(sum manifest.Hash) (storage.Record, bool) { return n.store.WithSum(sum) }
