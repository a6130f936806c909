package node

import (
	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/transport/auth"
)

// Reload applies cfg's keys, its limits on disk and rates, and the seeds of this site and of the others. It ignores the
// rest of cfg. Pulls and leases carry on, and so do all links except those made with a key that is no longer accepted.
func (n *Node) Reload(cfg Config) error {
	credentials, err := auth.TLS(cfg.Key, cfg.OldKeys...)
	if err != nil {
		return err
	}
	n.reloaded.Store(&cfg)
	n.transport.SetTLS(credentials)
	n.transport.SetRates(cfg.UploadRate, cfg.DownloadRate)
	n.collector.SetLimits(cfg.Quota, cfg.KeepFree)
	return n.loop.Call(func() {
		n.transfer.SetWANRate(cfg.WANRate)
		n.core.Reconfigure(core.Changes{
			Seeds: cfg.Join, Contacts: cfg.Contacts, Remotes: cfg.Remotes, OriginRate: cfg.OriginRate, WANRate: cfg.WANRate,
		})
	})
}

// fingerprint is [auth.Key.Fingerprint], with the node's current fleet key.
func (n *Node) fingerprint(text string) [16]byte { return n.reloaded.Load().Key.Fingerprint(text) }
