package delivery

import (
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
)

func TestADataFolderThatIsRestoredWithoutItsModesIsClosedAgain(t *testing.T) {
	secret := hub.Repo{Name: "org/secret", Files: public.Files, Access: hub.Private, Tokens: []string{"hf_letMeIn"}}
	m := newMachine(t, 0, secret)
	alice, bob := m.user(aliceUID).With("HF_TOKEN=hf_letMeIn"), m.user(bobUID)
	held := filepath.Join(alice.Run(0, "kettle", "path", secret.Name).Stdout, shard)
	m.node.Stop()
	m.user(0).Run(0, "chmod", "-R", "a+rX", m.node.Data)
	m.node.Boot()
	alice.Run(0, "head", "-c1", held)
	stored, _ := filepath.Glob(filepath.Join(m.node.Data, "store", "content", "*.sealed"))
	for _, path := range []string{held, stored[0]} {
		bob.Run(1, "head", "-c1", path)
	}
	if r := bob.Start("grep", "-rls", secret.Name, m.node.Data)(); r.Stdout != "" {
		t.Errorf("another user can read the name in %s", r.Stdout)
	}

	m.node.Stop()
	m.user(0).Run(0, "chmod", "750", filepath.Dir(stored[0]), filepath.Dir(filepath.Dir(held)))
	m.node.Boot()
	alice.Run(0, "head", "-c1", held)
	if open := m.user(0).Run(0, "find", filepath.Dir(stored[0]), filepath.Dir(filepath.Dir(held)), "-maxdepth", "0", "-perm", "-g+r").Stdout; open != "" {
		t.Errorf("the daemon's group can read %s", open)
	}
}
