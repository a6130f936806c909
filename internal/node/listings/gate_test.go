package listings

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/wire"
)

var asked = wire.Question{Target: source.Target{Repo: "org/model", Revision: "main"}, Credential: CredentialOf("token")}

func gateIn(t *testing.T, data string) *gate {
	ledger, err := access.Open(access.Config{Data: data, Remembers: func() bool { return false }})
	if err != nil {
		t.Fatal(err)
	}
	return &gate{ledger: ledger}
}

func TestAYesFromAnEarlierRunOverrulesOnlyTheRefusalThatItTookBack(t *testing.T) {
	data, now, caller := t.TempDir(), time.Now(), callerOf(asked.Target, asked.Credential)
	g := gateIn(t, data)
	g.warn(g.ledger.Grant(caller, access.Grant{At: now.Add(-10 * time.Minute)}))
	if word := g.access(asked).Caller; word.Age > 20*time.Minute {
		t.Errorf("in the same run, the word is %+v", word)
	}
	g = gateIn(t, data)
	if word := g.access(asked).Caller; word.Age < time.Hour {
		t.Errorf("after a restart it is %+v, which a slow clock would put after a refusal that the node has missed", word)
	}
	g.warn(g.ledger.Refuse(caller, now.Add(-5*time.Minute), false))
	g.warn(g.ledger.Grant(caller, access.Grant{At: now}))
	if word := gateIn(t, data).access(asked).Caller; word.Refused || word.Age < 4*time.Minute || word.Age >= 5*time.Minute+time.Since(now) {
		t.Errorf("after it has taken back a refusal of five minutes ago, it is %+v", word)
	}
}

func TestAListingTakesBackTheRefusalOfItsRevision(t *testing.T) {
	g := gateIn(t, t.TempDir())
	g.warn(g.ledger.Refuse(revisionOf(asked), time.Now(), false))
	g.listed(asked, source.Listing{Repo: asked.Target.Repo, Commit: "one", Allowed: time.Now()})
	if word := g.access(asked).Revision; word.Refused {
		t.Errorf("the word is %+v", word)
	}
}
