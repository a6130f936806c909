package listings

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"

	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Other nodes know a token only by a fingerprint. Whoever can recognise a token by its fingerprint can also test guesses at
// the token. So the fingerprint of a short password is keyed by a secret of the node, and means nothing elsewhere. Its
// refusals travel under the login's name too, which is no secret, so that they reach the grants on other nodes.

// minSharedSecret is the length from which a password is taken to be too long to guess.
const minSharedSecret = 20

// Credential is a fingerprint of a token, or zero for none.
type Credential = [16]byte

// CredentialOf returns the fingerprint of a token that cannot be guessed, or zero for no token. It does not depend on the
// fleet key, so that grants and refusals outlast a change of that key.
func CredentialOf(token string) Credential {
	if token == "" {
		return Credential{}
	}
	sum := sha256.Sum256([]byte("kettle token v2 " + token))
	return Credential(sum[:])
}

// fingerprints returns the Credential and the Login of a [wire.Question].
func (s *Service) fingerprints(target source.Target, token string) (credential, login Credential) {
	user, secret := origin.Login(target, token)
	if secret == "" || len(secret) >= minSharedSecret {
		return CredentialOf(token), Credential{}
	}
	mac := hmac.New(sha256.New, s.passwordKey())
	mac.Write([]byte(token))
	return Credential(mac.Sum(nil)), source.OwnerOf(fmt.Sprintf("login %q %q", s.serverOf(target, token), user))
}

// serverOf names the registry or the bucket at which a login is used.
func (s *Service) serverOf(target source.Target, token string) string {
	if target.Origin() == source.RegistryOrigin {
		return source.RegistryTokenPrefix(target.Repo)
	}
	return s.cfg.Origin.Server(target, token)
}

// passwordKeyOf returns a function that calls openPasswordKey once. Most nodes never see a short password, and so store no key.
func passwordKeyOf(cfg Config) func() []byte {
	return sync.OnceValue(func() []byte { return openPasswordKey(cfg) })
}

// openPasswordKey returns the node's key for the fingerprints of short passwords. If the disk fails, the key lasts only for this
// run, and so do the grants of those passwords.
func openPasswordKey(cfg Config) []byte {
	file := record.At[[]byte](vfs.OS{}, filepath.Join(cfg.Data, "password-key"))
	key, err := file.Load()
	if err == nil {
		return key
	}
	key = []byte(rand.Text())
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, record.ErrDamaged) {
		err = file.Save(key)
	}
	if err != nil {
		cfg.Log.Warn("cannot keep the key for short passwords, so after a restart each needs its origin again; check the disk", "error", err)
	}
	return key
}
