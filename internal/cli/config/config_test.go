package config

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/spf13/pflag"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// TestMain removes the settings of whoever runs the tests from the environment.
func TestMain(m *testing.M) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "KETTLE_") || name == "HF_ENDPOINT" {
			_ = os.Unsetenv(name) // The name is valid.
		}
	}
	m.Run()
}

func load(t *testing.T, file string, args ...string) (Settings, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "kettle.toml")
	if err := os.WriteFile(path, []byte(file), 0o644); err != nil {
		t.Fatal(err)
	}
	t.Setenv("KETTLE_CONFIG", path)
	flags := pflag.NewFlagSet("serve", pflag.ContinueOnError)
	AddDaemonFlags(flags)
	if err := flags.Parse(args); err != nil {
		t.Fatal(err)
	}
	return Load(flags)
}

func TestFlagsBeatVariablesBeatTheFile(t *testing.T) {
	t.Setenv("KETTLE_SITE", "variable")
	t.Setenv("KETTLE_RACK", "variable")
	t.Setenv("KETTLE_JOIN", "a:1,b:1 c:1")
	t.Setenv("KETTLE_SPOT", "true")
	t.Setenv("KETTLE_PORT", "tcp://10.0.0.1:80")
	t.Setenv("HF_ENDPOINT", "http://mirror")
	got, err := load(t, `
		data = "/file"
		site = "file"
		rack = "file"
		join = ["file:1"]
		key_file = "/key"
		dead-after = "90s"
		give-up-after = "forever"
		[remote]
		east = ["e:1", "e:2"]
		west = "w:1"`,
		"--site", "flag", "--wan-rate", "100MiB", "--split-wait", "forever")
	if err != nil {
		t.Fatal(err)
	}
	want := Settings{
		Data: "/file", Site: "flag", Rack: "variable", KeyFile: "/key", Hub: "http://mirror",
		Join: []string{"a:1", "b:1", "c:1"}, Remotes: []string{"east=e:1,e:2", "west=w:1"},
		WANRate: 100 << 20, DeadAfter: 90 * time.Second, SplitWait: Forever, GiveUpAfter: Forever, Spot: true,
		LogLevel: "info", LogFormat: "text", HelperCache: DefaultHelperCache, Memory: DefaultMemory, AccessGrace: 24 * time.Hour,
	}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
}

func TestBadFiles(t *testing.T) {
	for file, want := range map[string]string{
		`sight = "a"`:       `unknown setting "sight"`,
		`site = ["a", "b"]`: "takes one value",
		`wan-rate = "fast"`: "bytes a second",
		`dead-after = 60`:   "missing unit",
		`quota = "1,5TB"`:   "1.5TB",
		`keep-free = 0.15`:  "15%",
		`spot = "yes"`:      "true or false",
		`site = `:           "kettle.toml",
	} {
		if _, err := load(t, file); !errcode.Is(err, errcode.Invalid) || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", file, err, want)
		}
	}
}

func TestSettingsWorkAsPeopleTypeThem(t *testing.T) {
	t.Setenv("HOME", "/home/ana")
	t.Setenv("KETTLE_SITE", "paris\r")
	t.Setenv("KETTLE_JOIN", "a:1, b:1")
	t.Setenv("KETTLE_REMOTE", "east=e:1, e:2; west=w:1")
	got, err := load(t, `
		data = "~/kettle"
		key-file = "~/fleet.key"
		keep-free = "15 %"
		quota = "1,500 GB"
		give-up-after = "1d"`,
		"--label", "a=b, c=d", "--access-grace", "7d")
	if err != nil {
		t.Fatal(err)
	}
	want := Settings{
		Data: "/home/ana/kettle", KeyFile: "/home/ana/fleet.key", Site: "paris", Labels: []string{"a=b", "c=d"},
		Join: []string{"a:1", "b:1"}, Remotes: []string{"east=e:1,e:2", "west=w:1"},
		KeepFree: Space{Percent: 15}, Quota: 1500e9, GiveUpAfter: Patience(24 * time.Hour), AccessGrace: 7 * 24 * time.Hour,
		Hub: DefaultHub, LogLevel: "info", LogFormat: "text", HelperCache: DefaultHelperCache, Memory: DefaultMemory,
	}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
}

func TestALimitWhoseUnitWasForgottenIsRefused(t *testing.T) {
	for _, flag := range []string{"--quota", "--keep-free", "--helper-cache", "--wan-rate", "--origin-rate"} {
		for text, valid := range map[string]bool{"500": false, "0": true, "500MB": true, "500000000": true} {
			s, err := load(t, "", "--site", "a", "--key-file", "key", "--data", "data", flag, text)
			if err != nil {
				t.Fatal(err)
			}
			if err := s.checkPlain(); (err == nil) != valid || !valid && !strings.Contains(err.Error(), flag) {
				t.Errorf("%s %s: %v", flag, text, err)
			}
		}
	}
}

type hosts map[string][]netip.Addr

func (h hosts) LookupNetIP(_ context.Context, _, host string) ([]netip.Addr, error) {
	if h[host] == nil {
		return nil, fmt.Errorf("no such host %s", host)
	}
	return h[host], nil
}

func TestDiscoverGivesAFewSteadyContactsAndStartsNoSecondSite(t *testing.T) {
	dns := hosts{"self": {netip.MustParseAddr("10.0.0.1")}}
	for i := range 3000 {
		dns["all"] = append(dns["all"], netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}))
	}
	resolve := func(join []string, discover string) (Addresses, error) {
		s := Settings{Data: t.TempDir(), Site: "a", KeyFile: "key", Hub: "http://hub", Listen: "10.0.0.1:7", Join: join, Discover: []string{discover}}
		s.LogLevel, s.LogFormat, s.Memory = "info", "text", DefaultMemory
		return s.Daemon(t.Context(), dns)
	}
	before, err := resolve([]string{"gone:7"}, "all:7")
	if err != nil || len(before.Contacts) != maxContacts || len(before.Join) > 0 {
		t.Fatalf("with no seed left: %+v, %v", before, err)
	}
	dns["all"] = slices.DeleteFunc(dns["all"], func(ip netip.Addr) bool {
		return ip.As4()[3]%2 == 0 && !slices.Contains(before.Contacts, netip.AddrPortFrom(ip, 7))
	})
	if after, _ := resolve(nil, "all:7"); !slices.Equal(after.Contacts, before.Contacts) {
		t.Errorf("other machines left, and the contacts went from %v to %v", before.Contacts, after.Contacts)
	}
	for _, c := range []struct {
		join     []string
		discover string
		starts   bool
	}{
		{nil, "gone:7", false},
		{nil, "self:7", false},
		{[]string{"gone:7"}, "self:7", false},
		{[]string{"self:7", "gone:7"}, "all:7", false},
		{[]string{"self:7"}, "gone:7", true},
		{[]string{"10.0.0.2:7"}, "gone:7", true},
		{[]string{"10.0.0.2:7"}, "no port", false},
	} {
		if _, err := resolve(c.join, c.discover); (err == nil) != c.starts {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestDaemon(t *testing.T) {
	dns := hosts{"seeds": {netip.MustParseAddr("10.0.0.3"), netip.MustParseAddr("::ffff:10.0.0.2")}}
	dns["self"] = []netip.Addr{netip.MustParseAddr("127.0.1.1")}
	for args, want := range map[string]string{
		"--join self:7,10.0.0.2:7":             "[10.0.0.1:7 10.0.0.2:7] map[] 0",
		"--join seeds:7,10.0.0.2:7":            "[10.0.0.2:7 10.0.0.3:7] map[] 0",
		"--join gone:7,10.0.0.2:7":             "[10.0.0.2:7] map[] 1",
		"--remote a=gone:7 --remote b=seeds:8": "[] map[b:[10.0.0.2:8 10.0.0.3:8]] 0",
		"--join gone:7,10.0.0.1:7":             "no other node",
		"--join seeds":                         "not HOST:PORT",
		"--remote 10.0.0.2:7":                  "SITE=HOST:PORT",
		"--listen 0.0.0.0:7":                   "--listen needs",
		"--listen eth0:0":                      "--listen needs",
		"--listen 10.0.0.0/33:7":               "--listen needs",
		"--listen 203.0.113.0/24:7":            "no address in 203.0.113.0/24",
		"--listen gone:7":                      "neither an interface",
		"--listen seeds:7":                     "no such address",
		"--remote b=gone:8":                    "[] map[b:[]] 1",
		"--endpoint localhost":                 "--endpoint needs",
		"--hub huggingface.co":                 "not an http",
		"--site a/b":                           "site name",
		"--key-file=":                          "--key-file is required",
	} {
		base := "--site a --listen 10.0.0.1:7 --key-file key --hub http://hub "
		s, err := load(t, "", strings.Fields(base+args)...)
		if err != nil {
			t.Fatal(err)
		}
		a, err := s.Daemon(t.Context(), dns)
		got := fmt.Sprint(a.Join, a.Remotes, len(a.Unresolved), err)
		if !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %s", args, got, want)
		}
	}
}

func TestMarkerOutlivesTheSettings(t *testing.T) {
	s := Settings{Data: filepath.Join(t.TempDir(), "new")}
	if _, ok := s.InSite(); ok {
		t.Error("a fresh folder belongs to a site")
	}
	if err := s.MarkSite(); err != nil {
		t.Fatal(err)
	}
	if _, ok := s.InSite(); !ok {
		t.Error("a marked folder belongs to no site")
	}
}

func TestTheNodesOwnEndpointIsNotTakenForTheHub(t *testing.T) {
	t.Setenv("HF_ENDPOINT", "http://"+DefaultEndpoint)
	if got, err := load(t, ""); err != nil || got.Hub != DefaultHub {
		t.Errorf("the hub is %q (%v)", got.Hub, err)
	}
}

func TestNetworksThatMayWrite(t *testing.T) {
	const want = "10.42.0.0/16,10.1.2.3/32"
	fromFile, err := load(t, `allow-writes-from = ["10.42.0.0/16", "10.1.2.3"]`)
	fromFlag, _ := load(t, "", "--allow-writes-from", "10.42.0.0/16,10.1.2.3")
	if fromFile.WritesFrom.String() != want || fromFlag.WritesFrom.String() != want {
		t.Errorf("got %v and %v (%v)", fromFile.WritesFrom, fromFlag.WritesFrom, err)
	}
	if _, err := load(t, `allow-writes-from = "everyone"`); err == nil {
		t.Error("a word was taken for a network")
	}
}
