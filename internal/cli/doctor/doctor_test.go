package doctor_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/cli/doctor"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/node/fleet"
	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/transport"
	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

const version = "1.0"

// machine is one whose settings are sound, and whose daemon has not been started.
type machine struct {
	config.Settings
	t   *testing.T
	key auth.Key
	// congestion is what its daemon gets between sites.
	congestion string
}

func newMachine(t *testing.T) *machine {
	m := &machine{t: t, key: auth.NewKey(), congestion: "bbr", Settings: config.Settings{
		Memory: config.DefaultMemory, LogLevel: "info", LogFormat: "text",
		Data: t.TempDir(), Site: "oslo", Listen: freeAddr().String(), KeyFile: filepath.Join(t.TempDir(), "key"),
		KeepFree: config.Space{Size: 1},
	}}
	m.writeKeys(0o600, m.key)
	m.hubAnswers(http.StatusUnauthorized)
	return m
}

func (m *machine) writeKeys(mode os.FileMode, keys ...auth.Key) {
	var text string
	for _, key := range keys {
		text += key.Text() + "\n"
	}
	check(errors.Join(os.WriteFile(m.KeyFile, []byte(text), mode), os.Chmod(m.KeyFile, mode)))
}

func (m *machine) hubAnswers(code int) {
	hub := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(code) }))
	m.t.Cleanup(hub.Close)
	m.Hub = hub.URL
}

// peer starts something that shakes hands as a node does.
func (m *machine) peer(addr wire.Addr, site, version string, key auth.Key) string {
	peer := must(transport.Listen(transport.Config{Self: addr, Site: site, Version: version, TLS: must(auth.TLS(key)), Handler: deaf{}}))
	m.t.Cleanup(peer.Close)
	return addr.String()
}

type deaf struct{ transport.Handler }

func (deaf) Drain()                       {}
func (deaf) Closed(wire.Link, wire.Cause) {}

// daemon is all that doctor asks of one.
type daemon struct {
	local.Node
	status     status.Node
	congestion string
}

func (d daemon) Congestion() string { return d.congestion }

func (d daemon) Status(context.Context) (status.Node, error) { return d.status, nil }

func (daemon) Manage(context.Context, inventory.Request, inventory.Caller) (inventory.Report, error) {
	return inventory.Report{}, nil
}

func (daemon) AskFleet(context.Context, fleet.Request) (fleet.Report, error) {
	return fleet.Report{}, nil
}

// start runs a daemon with the machine's settings as they are now.
func (m *machine) start(change func(*status.Node)) {
	d := daemon{status: status.Node{Site: m.Site, Listen: m.Listen, Version: version, Members: 1, Coordinator: m.Listen}}
	d.congestion = m.congestion
	if change != nil {
		change(&d.status)
	}
	m.peer(netip.MustParseAddrPort(m.Listen), m.Site, version, m.key)
	socket, done := must(local.Listen(m.Data)), make(chan error)
	go func() { done <- socket.Serve(m.t.Context(), d) }()
	m.t.Cleanup(func() { check(errors.Join(<-done, socket.Close())) })
}

func TestASoundMachinePassesEveryCheck(t *testing.T) {
	m := newMachine(t)
	m.Join = []string{m.Listen, m.peer(freeAddr(), "oslo", version, m.key)}
	m.Remotes = []string{"lima=" + m.peer(freeAddr(), "lima", version, m.key)}
	check(state.WriteRoster(vfs.OS{}, m.Data, m.Site, membership.Record{Members: []wire.Addr{netip.MustParseAddrPort(m.Join[1])}}))
	m.start(nil)
	var got []string
	for _, f := range doctor.Examine(t.Context(), m.Settings, version) {
		if got = append(got, f.Check); f.Grade != doctor.OK {
			t.Errorf("found %+v", f)
		}
	}
	if want := "daemon, key, ports, seeds, members, site lima, version, alike, start, bbr, hub, disk"; strings.Join(got, ", ") != want {
		t.Errorf("checked %q, want %s", got, want)
	}
}

func TestAMachineInNoSiteNeedsNoDaemon(t *testing.T) {
	m := newMachine(t)
	for _, f := range doctor.Examine(t.Context(), config.Settings{Data: m.Data, Hub: m.Hub}, version) {
		if f.Grade == doctor.Failed {
			t.Errorf("found %+v", f)
		}
	}
}

var faults = []struct {
	name  string
	cause func(m *machine)
	// The finding must say at least this.
	want doctor.Finding
}{
	{
		"no daemon", func(m *machine) { m.Data = filepath.Join(m.Data, "absent") },
		doctor.Finding{Check: "daemon", Grade: doctor.Failed, Message: "start it"},
	},
	{
		"no coordinator", func(m *machine) {
			m.start(func(s *status.Node) { s.Coordinator, s.Warnings = "", []string{"no majority"} })
		},
		doctor.Finding{Check: "daemon", Grade: doctor.Failed, Message: "no majority"},
	},
	{
		"a daemon of another version", func(m *machine) { m.start(func(s *status.Node) { s.Version = "0.9" }) },
		doctor.Finding{Check: "version", Grade: doctor.Warning, Message: "restart the daemon"},
	},
	{
		"unsound settings", func(m *machine) { m.Listen = "0.0.0.0:7400" },
		doctor.Finding{Check: "settings", Grade: doctor.Failed, Message: "--listen"},
	},
	{
		"a key that all can read", func(m *machine) { m.writeKeys(0o644, m.key) },
		doctor.Finding{Check: "key", Grade: doctor.Warning, Message: "chmod"},
	},
	{
		"an unfinished rotation", func(m *machine) { m.writeKeys(0o600, m.key, auth.NewKey()) },
		doctor.Finding{Check: "key", Grade: doctor.Warning, Message: "2 keys"},
	},
	{
		"a new key that is still second", func(m *machine) { m.writeKeys(0o600, m.key, auth.NewKey()) },
		doctor.Finding{Check: "key", Grade: doctor.Warning, Message: "new key is first\n3. only then remove the old"},
	},
	{
		"a daemon that may not select BBR", func(m *machine) {
			m.Remotes, m.congestion = []string{"lima=" + freeAddr().String()}, "cubic"
			m.start(nil)
		},
		doctor.Finding{Check: "bbr", Grade: doctor.Warning, Message: "tcp_allowed_congestion_control"},
	},
	{
		"a key that the daemon has not read", func(m *machine) {
			m.start(nil)
			m.writeKeys(0o600, auth.NewKey())
		},
		doctor.Finding{Check: "ports", Grade: doctor.Failed, Message: "restart the daemon"},
	},
	{
		"no key to call the daemon with", func(m *machine) {
			m.start(nil)
			m.writeKeys(0o600)
		},
		doctor.Finding{Check: "ports", Grade: doctor.Warning, Message: "not tried"},
	},
	{
		"a port in use", func(m *machine) { m.peer(netip.MustParseAddrPort(m.Listen), "oslo", version, m.key) },
		doctor.Finding{Check: "ports", Grade: doctor.Failed, Message: "free port"},
	},
	{
		"a seed with another key", func(m *machine) { m.Join = []string{m.peer(freeAddr(), "oslo", version, auth.NewKey())} },
		doctor.Finding{Check: "seeds", Grade: doctor.Failed, Message: "another fleet key"},
	},
	{
		"a seed of another site", func(m *machine) { m.Join = []string{m.peer(freeAddr(), "lima", version, m.key)} },
		doctor.Finding{Check: "seeds", Grade: doctor.Failed, Message: "another site"},
	},
	{
		"dead seeds, but a live member", func(m *machine) {
			m.Join = []string{freeAddr().String()}
			member := netip.MustParseAddrPort(m.peer(freeAddr(), "oslo", version, m.key))
			check(state.WriteRoster(vfs.OS{}, m.Data, m.Site, membership.Record{Members: []wire.Addr{member}}))
		},
		doctor.Finding{Check: "seeds", Grade: doctor.Warning, Message: "nothing listens"},
	},
	{
		"another site down", func(m *machine) { m.Remotes = []string{"lima=" + freeAddr().String()} },
		doctor.Finding{Check: "site lima", Grade: doctor.Warning, Message: "0 of 1"},
	},
	{
		"a peer of another version", func(m *machine) { m.Join = []string{m.peer(freeAddr(), "oslo", "0.9", m.key)} },
		doctor.Finding{Check: "version", Grade: doctor.Warning, Message: ": 0.9"},
	},
	{
		"a hub that is down", func(m *machine) { m.hubAnswers(http.StatusBadGateway) },
		doctor.Finding{Check: "hub", Grade: doctor.Failed, Message: "only what the fleet holds"},
	},
	{
		"a hub that throttles", func(m *machine) { m.hubAnswers(http.StatusTooManyRequests) },
		doctor.Finding{Check: "hub", Grade: doctor.Warning, Message: "limiting requests"},
	},
	{
		"no limit on the store", func(m *machine) { m.KeepFree.Size = 0 },
		doctor.Finding{Check: "disk", Grade: doctor.Warning, Message: "set --quota"},
	},
	{
		"too little room", func(m *machine) { m.KeepFree.Size = 1 << 60 },
		doctor.Finding{Check: "disk", Grade: doctor.Warning, Message: "below --keep-free"},
	},
	{
		"a data folder that cannot be made", func(m *machine) { m.Data = filepath.Join(m.KeyFile, "data") },
		doctor.Finding{Check: "disk", Grade: doctor.Failed, Message: "not a directory"},
	},
}

func TestEachFaultIsNamed(t *testing.T) {
	for _, fault := range faults {
		t.Run(fault.name, func(t *testing.T) {
			m := newMachine(t)
			fault.cause(m)
			findings := doctor.Examine(t.Context(), m.Settings, version)
			for _, f := range findings {
				if f.Check == fault.want.Check && f.Grade == fault.want.Grade && strings.Contains(f.Message, fault.want.Message) {
					return
				}
			}
			t.Errorf("found %+v\nwant %+v", findings, fault.want)
		})
	}
}

// freeAddr picks an IP of its own, so that no other test takes the port meanwhile.
func freeAddr() wire.Addr {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.199.%d.%d:0", rand.N(250), 2+rand.N(250)))
	if err != nil {
		listener = must(net.Listen("tcp", "127.0.0.1:0"))
	}
	defer listener.Close()
	return netip.MustParseAddrPort(listener.Addr().String())
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func TestRootsRightsDoNotPassForTheDaemons(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	const daemon = 54321
	m := newMachine(t)
	content := filepath.Join(m.Data, "store", "content")
	check(errors.Join(os.MkdirAll(content, 0o755), os.Chmod(filepath.Dir(m.Data), 0o755)))
	for _, roots := range []string{"", m.KeyFile, content} {
		for _, path := range []string{m.Data, filepath.Dir(content), content, m.KeyFile} {
			check(os.Chown(path, daemon, daemon))
		}
		_ = os.Chown(roots, 0, 0)
		findings := slices.DeleteFunc(doctor.Examine(t.Context(), m.Settings, version), func(f doctor.Finding) bool { return f.Check != "rights" })
		if roots == "" && len(findings) > 0 || roots != "" && (len(findings) != 1 || !strings.Contains(findings[0].Message, roots)) {
			t.Errorf("with %q as root's, the findings are %v", roots, findings)
		}
	}
	check(errors.Join(os.Chown(content, daemon, daemon), os.Chown(m.KeyFile, 0, daemon+1), os.Chmod(m.KeyFile, 0o640)))
	for _, f := range doctor.Examine(t.Context(), m.Settings, version) {
		if f.Check == "rights" && f.Grade == doctor.Failed {
			t.Errorf("a key that a launcher's group may open gives %v", f)
		}
	}
}
