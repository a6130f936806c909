package config

import (
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/transport/auth"
)

func wantRefusal(t *testing.T, what string, err error, cause string) {
	t.Helper()
	if !errcode.Is(err, errcode.Invalid) || !strings.Contains(err.Error(), cause) {
		t.Errorf("%s: got %v, want a refusal with %q", what, err, cause)
	}
}

func TestASettingBelowATableIsRefused(t *testing.T) {
	for _, file := range []string{
		"[remote]\neast = 'e:1'\nmetrics = '10.0.0.1:9'",
		"[ label ] # of this machine\r\ngpu = 'h100'\r\nquota = '2GB'\r\n",
		"[\"label\"]\nkeep_free = '15%'",
	} {
		_, err := load(t, file)
		wantRefusal(t, file, err, "move it above")
	}
	for _, file := range []string{`label = {zone = "a"}`, `label = ["zone=a"]`, `label.zone = "a"`} {
		if s, err := load(t, file); err != nil || !slices.Equal(s.Labels, []string{"zone=a"}) {
			t.Errorf("%s: got %q, %v", file, s.Labels, err)
		}
	}
}

func TestNumbersMeanWhatTheySay(t *testing.T) {
	s, err := load(t, `
		label = {cuda = 12.10, device = 0x2330, sm = 9.0}
		join = ["10.9.0.1:7400"]
		bootstrap-expect = "010"`)
	if err != nil || !slices.Equal(s.Labels, []string{"cuda=12.10", "device=0x2330", "sm=9.0"}) || s.BootstrapExpect != 10 {
		t.Errorf("got %q, %d, %v", s.Labels, s.BootstrapExpect, err)
	}
	for file, cause := range map[string]string{
		`label = {cuda = 12.10, driver = 12.1}`: "quotes",
		`quota = "0,125TB"`:                     "1.5TB",
		`quota = "1,2345TB"`:                    "1.5TB",
		`quota = ",125TB"`:                      "1.5TB",
		`bootstrap-expect = "0x10"`:             "whole number",
	} {
		_, err := load(t, file)
		wantRefusal(t, file, err, cause)
	}
}

func TestNoSettingIsDropped(t *testing.T) {
	_, err := load(t, "dead-after = '5s'\ndead_after = '9s'")
	wantRefusal(t, "two spellings", err, "twice")
	_, err = load(t, "publisher = ['1000']", "--publisher", "")
	wantRefusal(t, "an empty flag over the file", err, "--publisher is empty")
	if _, err := load(t, "", "--join", ""); err != nil {
		t.Errorf("an empty flag that overrules nothing: %v", err)
	}
}

// Serve, a reload and doctor all rely on this one check.
func TestTheCheckOfADaemonsSettingsCoversThemAll(t *testing.T) {
	for setting, value := range map[string]string{
		"publisher": "no-such-user", "log-level": "loud", "log-format": "xml", "metrics": "9100", "pprof": "here", "allow-origin": "ftp://",
	} {
		s, err := load(t, "site = 'a'\nkey-file = 'key'\nlisten = '127.0.0.1:7'", "--data", t.TempDir(), "--"+setting, value)
		if err == nil {
			_, err = s.Daemon(t.Context(), net.DefaultResolver)
		}
		wantRefusal(t, setting, err, "--"+setting)
	}
}

func TestAKeyFileMayStartWithAByteOrderMark(t *testing.T) {
	key := auth.NewKey()
	s := Settings{KeyFile: filepath.Join(t.TempDir(), "key")}
	if err := os.WriteFile(s.KeyFile, []byte("\ufeff"+key.Text()+"\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if got, _, err := s.Keys(); err != nil || got != key {
		t.Errorf("the key was not read: %v", err)
	}
}

func TestAddressesAreResolvedThoughAPublishersAccountHasGone(t *testing.T) {
	s, err := load(t, "site = 'a'\nkey-file = 'key'\nlisten = '127.0.0.1:7'\npublisher = 'no-such-user'", "--data", t.TempDir())
	if err == nil {
		_, err = s.Resolve(t.Context(), net.DefaultResolver, netip.Addr{})
	}
	if err != nil {
		t.Error(err)
	}
}
