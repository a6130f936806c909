package listings

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

var (
	artifact = source.Target{Repo: "oci://registry.test/team/model", Revision: "v1"}
	prefix   = source.Target{URL: "s3://bucket/p/"}
)

// serviceIn returns as much of a node as makes questions.
func serviceIn(t *testing.T, data string) *Service {
	client, err := origin.New(origin.Config{Hub: "http://hub.test"})
	if err != nil {
		t.Fatal(err)
	}
	cfg := Config{Data: data, Origin: client, Log: slog.Default()}
	return &Service{cfg: cfg, passwordKey: passwordKeyOf(cfg)}
}

func loginFor(target source.Target, user, password string) string {
	if target.Origin() == source.S3Origin {
		return fmt.Sprintf(`{"endpoint":"http://store.test","access_key":%q,"secret_key":%q}`, user, password)
	}
	return source.RegistryTokenPrefix(target.Repo) + fmt.Sprintf(`{"Username":%q,"Password":%q}`, user, password)
}

func TestAShortSecretCannotBeGuessedFromItsCredential(t *testing.T) {
	data := t.TempDir()
	own, restarted, peer := serviceIn(t, data), serviceIn(t, data), serviceIn(t, t.TempDir())
	for _, target := range []source.Target{artifact, prefix} {
		token := loginFor(target, "ann", "1234")
		sent := own.question(target, token)
		right, wrong := peer.question(target, token), peer.question(target, loginFor(target, "ann", "1235"))
		if right.Credential == sent.Credential || CredentialOf(token) == sent.Credential || right.Login != wrong.Login {
			t.Errorf("%s: a peer can tell a right guess from a wrong one", target)
		}
		if right.Login != sent.Login || right.Login == peer.question(target, loginFor(target, "bob", "1234")).Login {
			t.Errorf("%s: the login does not stand for its user on every node", target)
		}
		if restarted.question(target, token) != sent || own.question(target, loginFor(target, "ann", "1235")) == sent {
			t.Errorf("%s: the node does not know its own caller's password from another", target)
		}
		if long := loginFor(target, "ann", "d1c5a7be90f34e6c8b27a4f0"); own.question(target, long) != peer.question(target, long) {
			t.Errorf("%s: two nodes do not share the lookups and grants of a long secret", target)
		}
	}
}

func TestWhichRefusalsSuspendAGrant(t *testing.T) {
	const deep = "s3://bucket/1/2/3/4/5/6/7/8/9/"
	url := func(address string) source.Target { return source.Target{URL: address} }
	otherArtifact := source.Target{Repo: "oci://registry.test/team/other", Revision: "v1"}
	here, there := serviceIn(t, t.TempDir()), serviceIn(t, t.TempDir())
	for name, c := range map[string]struct {
		granted, refused source.Target
		user             string
		refusal          wire.Extent
		suspended        bool
	}{
		"the password, on another node":   {artifact, artifact, "ann", wire.TokenRefused, true},
		"not another user's":              {artifact, artifact, "bob", wire.TokenRefused, false},
		"not for another artifact":        {artifact, otherArtifact, "ann", wire.TokenRefused, false},
		"unless the password is invalid":  {artifact, otherArtifact, "ann", wire.TokenInvalid, true},
		"an object under the prefix":      {prefix, url("s3://bucket/p/q/model.bin"), "ann", wire.TokenRefused, true},
		"a prefix in the bucket":          {url("s3://bucket/"), prefix, "ann", wire.TokenRefused, true},
		"an object under a deep prefix":   {url(deep), url(deep + "model.bin"), "ann", wire.TokenRefused, true},
		"not a neighbour of the prefix":   {prefix, url("s3://bucket/pq/model.bin"), "ann", wire.TokenRefused, false},
		"not a shorter prefix":            {prefix, url("s3://bucket/"), "ann", wire.TokenRefused, false},
		"not an object that is only gone": {prefix, url("s3://bucket/p/model.bin"), "ann", wire.RevisionRefused, false},
	} {
		data := t.TempDir()
		refused := there.question(c.refused, loginFor(c.refused, c.user, "1234"))
		gateIn(t, data).refused(refused.Refusal(c.refusal))
		found := gateIn(t, data).suspensions(here.question(c.granted, loginFor(c.granted, "ann", "1234")), time.Now())
		if (len(found) > 0) != c.suspended {
			t.Errorf("%s: the suspensions are %+v", name, found)
		}
	}
}
