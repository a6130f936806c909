package listings

import (
	"crypto/sha256"
	"errors"
	"testing"

	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestAShortSecretCannotBeGuessedFromItsCredential(t *testing.T) {
	const secret = "1234"
	var bug error
	if guess := sha256.Sum256([]byte("kettle token v2 " + secret)); CredentialOf(secret) == Credential(guess[:]) {
		bug = errors.New("one SHA-256, with no key or salt, confirms a guess against what peers and disks get")
	}
	knownissue.Expect(t, bug)
}
