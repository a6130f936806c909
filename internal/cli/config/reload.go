package config

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/spf13/pflag"
)

// reloadable are the settings that a running daemon can take over. The seeds of --remote can change too, but not the
// list of sites.
var reloadable = []string{
	"key-file", "listen", "join", "discover", "remote", "quota", "keep-free",
	"upload-rate", "download-rate", "origin-rate", "wan-rate", "log-level",
}

// Reloaded returns these settings with the reloadable ones taken from fresh. It also names the others that differ, which
// need a restart.
func (s Settings) Reloaded(fresh Settings) (merged Settings, ignored []string) {
	merged = s
	merged.KeyFile = fresh.KeyFile
	merged.Listen = fresh.Listen
	merged.Join = fresh.Join
	merged.Discover = fresh.Discover
	merged.Quota = fresh.Quota
	merged.KeepFree = fresh.KeepFree
	merged.UploadRate = fresh.UploadRate
	merged.DownloadRate = fresh.DownloadRate
	merged.OriginRate = fresh.OriginRate
	merged.WANRate = fresh.WANRate
	merged.LogLevel = fresh.LogLevel
	if slices.Equal(s.remoteSites(), fresh.remoteSites()) {
		merged.Remotes = fresh.Remotes
	} else {
		ignored = append(ignored, "remote")
	}
	before, after := s.texts(), fresh.texts()
	new(Settings).flags().VisitAll(func(f *pflag.Flag) {
		if before[f.Name] != after[f.Name] && !slices.Contains(reloadable, f.Name) {
			ignored = append(ignored, f.Name)
		}
	})
	return merged, ignored
}

// texts returns every setting as text, by the name of its flag.
func (s Settings) texts() map[string]string {
	var bound Settings
	flags := bound.flags() // This sets the defaults, so the values are copied in afterwards.
	bound = s
	texts := map[string]string{}
	flags.VisitAll(func(f *pflag.Flag) { texts[f.Name] = f.Value.String() })
	return texts
}

// lookupTimeout bounds the wait for one name, so that a dead name server delays the others only a little.
const lookupTimeout = 5 * time.Second

// LastKnown is a resolver that repeats a name's last answer while its lookups fail, so that an outage of the name
// server takes no seed away. It is not safe for concurrent use.
type LastKnown struct {
	Resolver
	answers map[[2]string][]netip.Addr
}

// LookupNetIP implements Resolver.
func (r *LastKnown) LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error) {
	question := [2]string{network, host}
	last := r.answers[question]
	if last != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, lookupTimeout)
		defer cancel()
	}
	ips, err := r.Resolver.LookupNetIP(ctx, network, host)
	if err != nil && last != nil {
		return slices.Clone(last), nil
	}
	if err != nil {
		return nil, err
	}
	if r.answers == nil {
		r.answers = map[[2]string][]netip.Addr{}
	}
	r.answers[question] = slices.Clone(ips)
	return ips, nil
}
