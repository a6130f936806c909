package auth

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"
)

// ErrStranger is the handshake's error when the peer has none of our keys.
var ErrStranger = errors.New("the peer does not have the fleet key")

// TLS returns the configuration for both ends of a link. A node proves that it
// has key, and accepts peers that prove key or any of the others, which is what
// lets a new key roll through a fleet.
//
// Every node derives the same signing key, and peers compare public keys. With
// no chain and no dates to check, a wrong clock cannot lock a node out.
func TLS(key Key, others ...Key) (*tls.Config, error) {
	signer := key.signer()
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, signer.Public(), signer)
	if err != nil {
		return nil, fmt.Errorf("derive a certificate from the fleet key: %w", err)
	}
	accepted := []ed25519.PrivateKey{signer}
	for _, other := range others {
		accepted = append(accepted, other.signer())
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: signer}},
		// A new coordinator shakes hands with the whole site at once.
		CurvePreferences:            []tls.CurveID{tls.X25519},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // VerifyConnection pins the peer's key.
		VerifyConnection: func(state tls.ConnectionState) error {
			isPeer := func(k ed25519.PrivateKey) bool {
				public, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
				return ok && public.Equal(k.Public())
			}
			if len(state.PeerCertificates) == 0 || !slices.ContainsFunc(accepted, isPeer) {
				return ErrStranger
			}
			return nil
		},
	}, nil
}

func (k Key) signer() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(k.derive("kettle tls v1"))
}
