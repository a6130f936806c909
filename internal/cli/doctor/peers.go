package doctor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/internal/transport"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	maxProbes = 256 // at once
	maxNamed  = 3   // addresses in one finding
)

// probe is the result of one handshake.
type probe struct {
	addr wire.Addr
	// release is empty if the peer has not said.
	release string
	err     error
}

func release(version string, protocol int) string {
	return fmt.Sprintf("%s with protocol %d", version, protocol)
}

func (e *exam) probe(ctx context.Context, addr wire.Addr, site string) probe {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	hello, err := transport.Probe(ctx, e.self, addr, site)
	if hello.Version == 0 {
		return probe{addr, "", err}
	}
	return probe{addr, release(cmp.Or(hello.Build, "unknown"), hello.Version), err}
}

// checkPeers shakes hands with the seeds, every remembered member, and the seeds
// of other sites.
func (e *exam) checkPeers(ctx context.Context) (findings []Finding) {
	var group errgroup.Group
	group.SetLimit(maxProbes)
	start := func(addrs []wire.Addr, site string) []probe {
		addrs = slices.DeleteFunc(slices.Clone(addrs), func(addr wire.Addr) bool { return addr == e.config.Listen })
		probes := make([]probe, len(addrs))
		for i, addr := range addrs {
			group.Go(func() error {
				probes[i] = e.probe(ctx, addr, site)
				return nil
			})
		}
		return probes
	}
	seeds, members := start(e.config.Join, e.Site), start(e.members(), e.Site)
	dead := start(state.ReadRoster(e.Data, e.Site).Dead, e.Site)
	remotes := map[string][]probe{}
	for site, addrs := range e.config.Remotes {
		remotes[site] = start(addrs, site)
	}
	_ = group.Wait() // No probe returns an error.
	// A machine that has missed a change of keys runs, and counts as dead.
	members = append(members, slices.DeleteFunc(dead, func(p probe) bool { return !errors.Is(p.err, transport.ErrStranger) })...)

	if len(seeds) > 0 {
		// A node that has joined once finds its site through the roster.
		findings = append(findings, summarise("seeds", seeds, !slices.ContainsFunc(members, probe.answered)))
	} else {
		findings = append(findings, find("seeds", OK, "--join names no other node, so others must name this one"))
	}
	for _, err := range e.config.Unresolved {
		findings = append(findings, find("seeds", Warning, "%v", err))
	}
	if len(members) > 0 {
		f := summarise("members", members, true)
		if state.ReadRoster(e.Data, e.Site).Abridged {
			f.Message += "\nthis machine lists only some of a large site; `kettle nodes` asks them all"
		}
		findings = append(findings, f)
	}
	all := slices.Concat(seeds, members)
	for _, site := range slices.Sorted(maps.Keys(remotes)) {
		findings, all = append(findings, summarise("site "+site, remotes[site], false)), append(all, remotes[site]...)
	}
	return append(findings, e.checkVersions(all))
}

// members returns the machines that the node remembers, or its contacts if it has never been in its site.
func (e *exam) members() []wire.Addr {
	if listed := state.ReadRoster(e.Data, e.Site).Listed(); len(listed) > 0 {
		return listed
	}
	return e.config.Contacts
}

func (p probe) answered() bool { return p.err == nil }

// summarise grades a group. If it is vital, one of it must answer.
func summarise(check string, probes []probe, vital bool) Finding {
	causes, answered := map[string][]wire.Addr{}, 0
	for _, p := range probes {
		if p.answered() {
			answered++
		} else {
			causes[p.err.Error()] = append(causes[p.err.Error()], p.addr)
		}
	}
	f := find(check, OK, "%d of %d reached, with the same key", answered, len(probes))
	for _, cause := range slices.Sorted(maps.Keys(causes)) {
		f.Grade, f.Message = Warning, fmt.Sprintf("%s\n%s: %s", f.Message, name(causes[cause]), cause)
	}
	if answered == 0 && vital {
		f.Grade = Failed
	}
	return f
}

func (e *exam) checkVersions(probes []probe) Finding {
	own := release(e.version, wire.Version)
	if e.daemon != nil && e.daemon.Version != e.version {
		return find("version", Warning, "this command is %s and the daemon %s; restart the daemon to finish the upgrade", own, e.daemon.Version)
	}
	others := map[string][]wire.Addr{}
	for _, p := range probes {
		if p.release != "" && p.release != own && !slices.Contains(others[p.release], p.addr) {
			others[p.release] = append(others[p.release], p.addr)
		}
	}
	if len(others) == 0 {
		return find("version", OK, "%s, here and on every node reached", own)
	}
	f := find("version", Warning, "%s here. Only releases with the same protocol work together, so finish the upgrade", own)
	for _, other := range slices.Sorted(maps.Keys(others)) {
		f.Message += fmt.Sprintf("\n%s: %s", name(others[other]), other)
	}
	return f
}

func name(addrs []wire.Addr) string {
	var names []string
	for _, addr := range addrs[:min(len(addrs), maxNamed)] {
		names = append(names, addr.String())
	}
	if len(addrs) > maxNamed {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), len(addrs)-maxNamed)
	}
	return strings.Join(names, ", ")
}
