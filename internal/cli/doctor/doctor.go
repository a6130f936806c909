// Package doctor examines a machine's part in a fleet from outside the daemon, so
// that it works when the daemon does not.
package doctor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/transport"
	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// patience is how long any one party gets to answer.
const patience = 3 * time.Second

// Grade is how a check came out.
type Grade string

// The grades. Only Failed keeps pulls from working.
const (
	OK      Grade = "ok"
	Warning Grade = "warn"
	Failed  Grade = "fail"
)

// Finding is the result of one check.
type Finding struct {
	Check string `json:"check"`
	Grade Grade  `json:"grade"`
	// Message says what was found and, unless that is fine, what to do.
	Message string `json:"message"`
}

func find(check string, grade Grade, format string, args ...any) Finding {
	return Finding{check, grade, fmt.Sprintf(format, args...)}
}

// exam is what the checks have learnt so far.
type exam struct {
	config.Settings
	config  config.Addresses
	version string
	daemon  *status.Node     // nil if none answers
	self    transport.Config // without TLS if there is no key
	keys    string           // those in the file, as auth.Describe names them
	// rotating is set if that has several.
	rotating bool
}

// Examine runs every check that the settings allow. Version is this binary's.
func Examine(ctx context.Context, given config.Settings, version string) []Finding {
	settings := given.OrRecorded()
	e := &exam{Settings: settings, version: version}
	findings := []Finding{e.checkDaemon(ctx)}
	if _, inSite := settings.InSite(); !inSite && e.daemon == nil && settings.Listen == "" {
		alone := find("daemon", Warning, "none is set up, so each pull goes to the hub by itself; to join a site, see `kettle serve --help`")
		return append([]Finding{alone, e.checkHub(ctx)}, e.checkStorage(ctx)...)
	}
	var err error
	var current netip.AddrPort
	if e.daemon != nil {
		current, _ = netip.ParseAddrPort(e.daemon.Listen)
	}
	if e.config, err = settings.DaemonAt(ctx, net.DefaultResolver, current.Addr()); err != nil {
		findings = append(findings, find("settings", Failed, "%v", err))
		return append(append(findings, e.checkHub(ctx)), e.checkStorage(ctx)...)
	}
	if given.Listen == "" {
		findings = append(findings, checkNextStart(ctx, given.BesideFlags(settings), e.KeyFile, current.Addr())...)
	}
	findings = append(append(findings, e.checkKey()), e.checkRights(ctx)...)
	var hub Finding
	var wait sync.WaitGroup
	wait.Go(func() { hub = e.checkHubOrHelpers(ctx) })
	findings = append(findings, e.checkPorts(ctx))
	if e.self.TLS != nil {
		findings = append(findings, e.checkPeers(ctx)...)
	}
	if e.daemon != nil && e.daemon.Coordinator != "" {
		findings = append(findings, e.checkSiteSettings(ctx), e.checkBootstrap())
	}
	if e.daemon != nil && e.daemon.Names != nil {
		findings = append(findings, checkVoters(*e.daemon.Names))
	}
	if e.daemon != nil && len(e.config.Remotes) > 0 {
		findings = append(findings, e.checkCongestion(ctx))
	}
	wait.Wait()
	return append(append(findings, hub), e.checkStorage(ctx)...)
}

// checkNextStart finds the mistakes in settings that the daemon has yet to run with.
func checkNextStart(ctx context.Context, next config.Settings, keyFile string, current netip.Addr) []Finding {
	_, err := next.DaemonAt(ctx, net.DefaultResolver, current)
	if err == nil && next.KeyFile != keyFile && filepath.IsAbs(next.KeyFile) { // The daemon may start in another folder.
		_, _, err = next.Keys()
	}
	if err != nil {
		return []Finding{find("settings", Failed, "%v", err)}
	}
	return nil
}

func (e *exam) checkDaemon(ctx context.Context) Finding {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	s, err := local.Client{Data: e.Data}.Status(ctx)
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return find("daemon", Failed, "it does not answer within %s; it is frozen or overloaded", patience)
	case err != nil:
		return find("daemon", Failed, "%v; start it, or point --data at its folder", err)
	}
	e.daemon = &s
	switch {
	case s.Coordinator == "":
		return find("daemon", Failed, "it runs, but has no coordinator: %s", strings.Join(s.Warnings, "; "))
	case len(s.Warnings) > 0:
		return find("daemon", Warning, "%s", strings.Join(s.Warnings, "; "))
	}
	return find("daemon", OK, "one of %d in site %s, which %s coordinates", s.Members, s.Site, s.Coordinator)
}

func (e *exam) checkKey() Finding {
	info, statErr := os.Stat(e.KeyFile)
	if f, err := os.Open(e.KeyFile); err == nil {
		_ = f.Close()
	} else if errors.Is(err, os.ErrPermission) {
		return find("key", Warning, "this user cannot read %s, so no peer was checked; try sudo", e.KeyFile)
	}
	key, others, err := e.Keys()
	if err == nil {
		e.self = transport.Config{Self: e.config.Listen, Site: e.Site, Version: e.version}
		e.self.TLS, err = auth.TLS(key, others...)
		e.keys, e.rotating = auth.Describe(key, others...), len(others) > 0
	}
	switch {
	case err != nil:
		return find("key", Failed, "%v", err)
	case statErr == nil && info.Mode().Perm()&0o004 != 0:
		return find("key", Warning, "every user can read %s, and so join the fleet; chmod o= it", e.KeyFile)
	case len(others) > 0:
		return find("key", Warning, "%s holds %d keys, so a rotation is under way. Finish each step on every machine "+
			"of every site before the next:\n1. add the new key as a second line\n2. swap the lines, so that the new key "+
			"is first\n3. only then remove the old key%s", // Nothing says which key is the new one.
			e.KeyFile, len(others)+1, uncompared(state.ReadRoster(e.Data, e.Site).Dead))
	}
	return find("key", OK, "%s holds one key, and is closed to other users", e.KeyFile)
}

// uncompared names machines that have stopped. A rotation would lock them out.
func uncompared(gone []netip.AddrPort) string {
	if len(gone) == 0 {
		return ""
	}
	return "\nThese are stopped, so their keys were not compared; if they are to return, they need each step too: " + name(gone)
}

func (e *exam) checkPorts(ctx context.Context) Finding {
	listen, endpoint := e.config.Listen, e.config.Endpoint
	if e.daemon == nil {
		for _, addr := range []netip.AddrPort{listen, endpoint} {
			l, err := new(net.ListenConfig).Listen(ctx, "tcp", addr.String())
			if err == nil {
				_ = l.Close()
			} else if addr == listen || e.Endpoint != "" {
				return find("ports", Failed, "%v; choose a free port on one of this machine's addresses", err)
			}
		}
		return find("ports", OK, "%s can be bound", listen)
	}
	if e.daemon.Listen != listen.String() {
		return find("ports", Warning, "the daemon listens on %s and the settings say %s; restart it", e.daemon.Listen, listen)
	}
	if e.self.TLS == nil {
		return find("ports", Warning, "%s was not tried, since that takes the key", listen)
	}
	if p := e.probe(ctx, listen, e.Site); p.err != nil {
		return find("ports", Failed, "this node's own %s: %v; if the key file is new, reload or restart the daemon", listen, p.err)
	}
	if listen.Addr().IsLoopback() {
		return find("ports", OK, "%s answers, but only to this machine", listen)
	}
	return find("ports", OK, "%s answers; run doctor on another node to test the firewall", listen)
}

// checkCongestion asks the daemon, because root may select a congestion control that the daemon's user may not.
func (e *exam) checkCongestion(ctx context.Context) Finding {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	name, err := local.Client{Data: e.Data}.Congestion(ctx)
	switch {
	case err != nil:
		return find("bbr", Warning, "the daemon does not say which congestion control it may use: %v", err)
	case transport.SlowsOnLoss(name):
		return find("bbr", Warning, "links to other sites are held to %s, which crawls on a distant link that loses "+
			"packets, because the daemon may not select BBR. As root, run these, and restart the daemon:\n"+
			"modprobe tcp_bbr\nsysctl -w net.ipv4.tcp_allowed_congestion_control='reno cubic bbr'\n"+
			"To outlast a reboot, they also go in /etc/modules-load.d and /etc/sysctl.d", name)
	}
	return find("bbr", OK, "links to other sites use %s", cmp.Or(name, "the system's congestion control"))
}

// absent is a repository that does not exist.
var absent = source.Target{Repo: "kettle-doctor/probe", Revision: source.DefaultRevision}

func hubAnswered(err error) bool {
	return err == nil || errcode.Is(err, errcode.RepoNotFound) || errcode.Is(err, errcode.Denied)
}

// checkHubOrHelpers does not fail a machine with no route to the hub, if other machines of its site have one.
func (e *exam) checkHubOrHelpers(ctx context.Context) Finding {
	direct := e.checkHub(ctx)
	if direct.Grade != Failed || e.daemon == nil || e.daemon.Members < 2 {
		return direct
	}
	ctx, cancel := context.WithTimeout(ctx, 4*patience)
	defer cancel()
	daemon := local.Client{Data: e.Data}
	if hub, err := daemon.Hub(ctx); err != nil || strings.TrimRight(hub, "/") != strings.TrimRight(e.Hub, "/") {
		return direct
	}
	pull, err := daemon.Resolve(ctx, absent, "", func(string) {})
	if err == nil {
		pull.Close()
	}
	if !hubAnswered(err) {
		return direct
	}
	return find("hub", Warning, "it does not answer this command, but does answer the site, so public repositories can be pulled")
}

// checkHub asks for a repository that does not exist, as a lookup would.
func (e *exam) checkHub(ctx context.Context) Finding {
	client, err := origin.New(origin.Config{Hub: e.Hub, LocalIP: e.config.Listen.Addr()})
	if err != nil {
		return find("hub", Failed, "%v", err)
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	began := time.Now()
	_, err = client.Lookup(ctx, absent, "", nil)
	switch {
	case hubAnswered(err):
		return find("hub", OK, "it answers in %s", time.Since(began).Round(time.Millisecond))
	case errcode.Is(err, errcode.Throttled):
		return find("hub", Warning, "%v", err)
	case ctx.Err() != nil:
		return find("hub", Failed, "no answer within %s; check --hub, the proxy and the firewall", patience)
	}
	return find("hub", Failed, "%v; until it answers, only what the fleet holds can be pulled", err)
}
