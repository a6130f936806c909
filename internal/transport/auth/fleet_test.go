package auth_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/transport/auth"
)

func TestKeyText(t *testing.T) {
	key := auth.NewKey()
	if got, err := auth.ParseKey(" " + key.Text() + "\n"); err != nil || got != key {
		t.Errorf("a key did not survive its text: %v", err)
	}
	if key == auth.NewKey() {
		t.Error("two new keys are equal")
	}
	for _, text := range []string{"", "hunter2", key.Text()[4:], "AAAA" + key.Text()} {
		if _, err := auth.ParseKey(text); err == nil || !strings.Contains(err.Error(), "kettle keygen") {
			t.Errorf("ParseKey(%q) = %v, want advice", text, err)
		}
	}
}

func TestKeyStaysOutOfLogs(t *testing.T) {
	logged := func(k auth.Key) string { return fmt.Sprintf("%v %s %+v", k, k, struct{ Key auth.Key }{k}) }
	if a, b := logged(auth.NewKey()), logged(auth.NewKey()); a != b {
		t.Errorf("printing depends on the secret: %s", a)
	}
}

func TestFingerprint(t *testing.T) {
	key := auth.Key{1}
	mine := key.Fingerprint("hf_mine")
	switch {
	case key.Fingerprint("") != [16]byte{}:
		t.Error("no token has a fingerprint")
	case mine != auth.Key{1}.Fingerprint("hf_mine"):
		t.Error("two nodes disagree on one token")
	case mine == key.Fingerprint("hf_yours"):
		t.Error("two tokens share a fingerprint")
	case mine == auth.Key{2}.Fingerprint("hf_mine"):
		t.Error("a guessed token can be checked without the fleet key")
	}
}

func config(t *testing.T, key auth.Key, others ...auth.Key) *tls.Config {
	t.Helper()
	cfg, err := auth.TLS(key, others...)
	if err != nil {
		t.Fatal(err)
	}
	return cfg
}

// shake returns the errors of both ends of a handshake.
func shake(t *testing.T, client, server *tls.Config) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	served := make(chan error)
	go func() { served <- tls.Server(far, server).Handshake() }()
	return errors.Join(tls.Client(near, client).Handshake(), <-served)
}

func TestHandshake(t *testing.T) {
	old, current := auth.Key{1}, auth.Key{2}
	trusting := config(t, old)
	trusting.VerifyConnection = nil
	anonymous := &tls.Config{InsecureSkipVerify: true}
	// The certificate is public: only its private key proves anything.
	thief := trusting.Clone()
	thief.Certificates = []tls.Certificate{{
		Certificate: config(t, current).Certificates[0].Certificate, PrivateKey: trusting.Certificates[0].PrivateKey,
	}}
	for name, c := range map[string]struct {
		client, server *tls.Config
		ok             bool
	}{
		"same key":              {config(t, current), config(t, current), true},
		"in mid-rotation":       {config(t, old, current), config(t, current, old), true},
		"after rotation":        {config(t, old, current), config(t, current), false},
		"stranger calls":        {trusting, config(t, current), false},
		"stranger answers":      {config(t, current), trusting, false},
		"no certificate":        {anonymous, config(t, current), false},
		"a copied certificate":  {thief, config(t, current), false},
		"a copied one, serving": {config(t, current), thief, false},
	} {
		t.Run(name, func(t *testing.T) {
			if err := shake(t, c.client, c.server); (err == nil) != c.ok {
				t.Errorf("handshake: %v, want success: %v", err, c.ok)
			}
		})
	}
}
