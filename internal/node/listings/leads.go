package listings

import (
	"context"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// leadsPatience leaves a reply to a recall time to arrive, and leadsLife is how long the result is used.
	leadsPatience = 250 * time.Millisecond
	leadsLife     = 5 * time.Second
)

// leads finds the value of [wire.Memory.Leads]. It is safe for concurrent use.
type leads struct {
	host string

	mu    sync.Mutex
	asked time.Time
	found []string
}

// leadsOf returns nil unless a hub's address has a name that this machine looks up, and no certificate.
func leadsOf(hub string) *leads {
	u, err := url.Parse(hub)
	if err != nil || u.Scheme != "http" || u.String() != hub { // The address may name a proxy too.
		return nil
	}
	if _, err := netip.ParseAddr(u.Hostname()); err == nil {
		return nil
	}
	return &leads{host: u.Hostname()}
}

func (l *leads) get(ctx context.Context) []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.asked) > leadsLife {
		ctx, cancel := context.WithTimeout(ctx, leadsPatience)
		defer cancel()
		found, _ := net.DefaultResolver.LookupHost(ctx, l.host) // With none, the coordinator goes by the last that it heard.
		slices.Sort(found)
		l.found, l.asked = slices.Compact(found[:min(len(found), wire.MaxLeads)]), time.Now()
	}
	return l.found
}
