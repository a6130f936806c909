package config

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

type noDNS struct{}

func (noDNS) LookupNetIP(context.Context, string, string) ([]netip.Addr, error) {
	return nil, errors.New("no such host")
}

// FuzzSettings checks that a settings file is either refused as invalid, or gives a daemon whose peers will accept
// what it says of itself.
func FuzzSettings(f *testing.F) {
	const least = "site = 'a'\nkey-file = 'key'\n"
	f.Add(least + "listen = '10.0.0.5:7400'\njoin = ['10.0.0.1:7400', 'seed:1']\nlabel = ['a=b']\nrack = 'r'\n" +
		"wan-rate = '2Gbit'\nquota = 1e9\nsplit-wait = 'forever'\ndead-after = '1m'\n[remote]\nb = ['10.1.0.1:1']\n")
	f.Add(least + "listen = '[fe80::5%eth0]:7400'\njoin = '[fe80::1%eth0]:7400'\nhub = 'http://hub/a'\n")
	f.Add(least + "listen = '10.0.0.5:7400'\nrack = '" + strings.Repeat("r", 1<<15) + "'\n")
	f.Add(least + "listen = '10.0.0.5:7400'\njoin = '[fe80::1%" + strings.Repeat("e", 40) + "]:7400'\n")
	f.Add(least + "listen = '[fe80::1%" + strings.Repeat("e", 40) + "]:7400'\n")
	f.Fuzz(func(t *testing.T, text string) {
		s, err := load(t, text)
		var addresses Addresses
		if err == nil {
			addresses, err = s.Daemon(t.Context(), noDNS{})
		}
		if errcode.Is(err, errcode.Invalid) {
			return
		}
		if err != nil || min(s.WANRate, s.UploadRate, s.DownloadRate, s.OriginRate) < 0 || min(int64(s.Quota), s.KeepFree.On("/")) < 0 {
			t.Fatalf("got %+v, %v", s, err)
		}
		for _, m := range []wire.Message{
			&wire.Join{Member: addresses.Listen, Rack: s.Rack}, &wire.Remind{Roster: addresses.Join},
		} {
			if _, err := wiretest.RoundTrip(m); err != nil {
				t.Fatalf("peers would refuse %+v: %v", m, err)
			}
		}
	})
}

// FuzzKeyFile checks that a key file gives only keys that it holds, and that no error quotes one.
func FuzzKeyFile(f *testing.F) {
	key := auth.Key{1, 2, 3}.Text()
	f.Add("# the fleet\n\n" + key + "\r\n " + auth.Key{4}.Text())
	f.Add(key + "x")
	s := Settings{KeyFile: filepath.Join(f.TempDir(), "key")}
	f.Fuzz(func(t *testing.T, text string) {
		if err := os.WriteFile(s.KeyFile, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		current, old, err := s.Keys()
		if err != nil {
			if !errcode.Is(err, errcode.Invalid) || strings.Contains(err.Error(), key) {
				t.Fatal(err)
			}
			return
		}
		for _, k := range append(old, current) {
			// The last digit of base64 has bits to spare.
			if digits := k.Text()[:42]; !strings.Contains(strings.ReplaceAll(text, "\r", ""), digits) {
				t.Fatalf("the file does not hold %s", k.Text())
			}
		}
	})
}

// FuzzRecordedSettings checks that the record which a daemon leaves cannot lead a command to another data folder.
func FuzzRecordedSettings(f *testing.F) {
	f.Add(`{"Data":"/elsewhere","Site":"a","Listen":"10.0.0.5:7400","KeyFile":"k","Hub":"http://hub","Remotes":["b=c:1"]}`)
	data := f.TempDir()
	f.Fuzz(func(t *testing.T, text string) {
		if err := os.WriteFile(filepath.Join(data, runningName), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		s := Settings{Data: data}.OrRecorded()
		if _, err := s.Daemon(t.Context(), noDNS{}); s.Data != data || err != nil && !errcode.Is(err, errcode.Invalid) {
			t.Fatalf("got %+v, %v", s, err)
		}
	})
}
