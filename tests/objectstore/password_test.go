package objectstore

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

const shortPassword = "hunter22"

// addShortUsers makes accounts that have a short password, and may read the whole bucket.
func (s *store) addShortUsers(names ...string) {
	patterns := map[string]string{}
	for _, name := range names {
		s.manage("create-user", "--access", name, "--secret", shortPassword, "--role", "user")
		patterns[name] = "*"
	}
	s.allow(patterns)
}

func (s *store) withPassword(n *cluster.Node, user, password string) cluster.User {
	return s.as(n.User, "").With("AWS_ACCESS_KEY_ID="+user, "AWS_SECRET_ACCESS_KEY="+password)
}

func (s *store) accessLog(n *cluster.Node) string {
	text, err := os.ReadFile(filepath.Join(n.Data, "access"))
	s.Must(err)
	return string(text)
}

// grantedFingerprint returns the fingerprint of the first password that a node's log has a grant for.
func (s *store) grantedFingerprint(n *cluster.Node) string {
	match := regexp.MustCompile(`granted \w{32} (\w{32})`).FindStringSubmatch(s.accessLog(n))
	if match == nil {
		s.Fatalf("%s has saved no grant", n.Listen)
	}
	return match[1]
}

func TestAShortPasswordHasAGraceOnItsOwnMachineUntilAnyMachineIsRefused(t *testing.T) {
	s := startStore(cluster.New(t, 0))
	want := s.putCheckpoint()
	s.addShortUsers("ann", "bob")
	nodes := s.Serve(3)
	n, witness := nodes[0], nodes[1]
	for _, user := range []string{"ann", "bob"} {
		s.pull(s.withPassword(n, user, shortPassword), n, checkpoint).ends(0, want)
	}
	s.pull(s.withPassword(witness, "ann", shortPassword), witness, checkpoint).ends(0, want)
	if s.grantedFingerprint(n) == s.grantedFingerprint(witness) {
		t.Error("two machines have one fingerprint of a short password, so each can test guesses at the other's")
	}

	s.allow(map[string]string{"ann": "*"})
	s.pull(s.withPassword(witness, "bob", shortPassword), witness, checkpoint).ends(denied, nil)
	s.inject(outage)
	witness.Stop()
	n.Restart()
	time.Sleep(answerLife)
	refused := s.pull(s.withPassword(n, "bob", shortPassword), n, checkpoint, "--timeout", "15s")
	guessed := s.pull(s.withPassword(n, "ann", "hunter23"), n, checkpoint, "--timeout", "15s")
	s.pull(s.withPassword(n, "ann", shortPassword), n, checkpoint).ends(0, want)
	refused.ends(timedOut, nil)
	guessed.ends(timedOut, nil)
}

func TestAnUpgradeRemovesThePlainHashOfAShortPassword(t *testing.T) {
	s := startStore(cluster.New(t, 0))
	want := s.putCheckpoint()
	s.addShortUsers("ann")
	n := s.Me().Running(cluster.Format4).Serve()
	s.pull(s.withPassword(n, "ann", shortPassword), n, checkpoint).ends(0, want)
	n.Stop()
	hash := s.grantedFingerprint(n)
	n.Upgrade()
	s.keepsSecret(n, hash)
	s.pull(s.withPassword(n, "ann", shortPassword), n, checkpoint).ends(0, want)
}
