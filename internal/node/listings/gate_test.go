package listings

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	ledger "github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

var asked = wire.Question{Target: source.Target{Repo: "org/model", Revision: "main"}, Credential: CredentialOf("token")}

var weights = []source.Entry{{Path: "model.bin", Key: wiretest.Key(1, 2)}}

func gateIn(t *testing.T, data string) *gate {
	book, err := ledger.Open(ledger.Config{Data: data, Remembers: func() bool { return false }})
	if err != nil {
		t.Fatal(err)
	}
	listings, err := catalog.Open(vfs.OS{}, filepath.Join(data, "catalog"))
	if err != nil {
		t.Fatal(err)
	}
	return &gate{
		ledger: book, catalog: listings, log: slog.Default(), permissions: newRecent(), refusals: newRecent(),
		fetching: map[*Permit]ledger.Subject{}, open: map[ledger.Subject]source.Target{},
		pins: func() ([]inventory.Release, error) { return nil, nil },
	}
}

// rebooted returns the gate of a data folder whose machine has been started again.
func rebooted(t *testing.T, data string) *gate {
	path := filepath.Join(data, "access")
	text, _ := os.ReadFile(path)
	text = regexp.MustCompile(`\w{8} allowed .*\n`).ReplaceAllFunc(text, func(line []byte) []byte {
		return record.AppendLine(nil, string(bytes.Join(bytes.Fields(line)[1:5], []byte(" ")))+" 1000")
	})
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Fatal(err)
	}
	return gateIn(t, data)
}

func TestAYesByAnotherClockOverrulesOnlyTheRefusalThatItTookBack(t *testing.T) {
	data, now, caller := t.TempDir(), time.Now(), ledger.Caller(asked.Target, asked.Credential)
	g := gateIn(t, data)
	g.warn(g.ledger.Grant(caller, ledger.Grant{At: now.Add(-10 * time.Minute)}))
	if word := gateIn(t, data).report(asked).Caller; word.Age > 20*time.Minute {
		t.Errorf("after a restart of the daemon, the word is %+v", word)
	}
	g = rebooted(t, data)
	if word := g.report(asked).Caller; word.Age < time.Hour {
		t.Errorf("after a reboot it is %+v, which a slow clock would put after a refusal that the node has missed", word)
	}
	g.warn(g.ledger.Refuse(caller, now.Add(-5*time.Minute), false))
	g.warn(g.ledger.Grant(caller, ledger.Grant{At: now}))
	if word := rebooted(t, data).report(asked).Caller; word.Refused || word.Age < 4*time.Minute || word.Age >= 5*time.Minute+time.Since(now) {
		t.Errorf("after it has taken back a refusal of five minutes ago, it is %+v", word)
	}
}

func TestAListingTakesBackTheRefusalOfItsRevision(t *testing.T) {
	g := gateIn(t, t.TempDir())
	g.warn(g.ledger.Refuse(ledger.Revision(asked.Target, asked.Realm), time.Now(), false))
	g.answered(asked, fromOrigin(source.Listing{Repo: asked.Target.Repo, Commit: "one"}, time.Now()))
	if word := g.report(asked).Revision; word.Refused {
		t.Errorf("the word is %+v", word)
	}
}

func TestABranchsListingTakesBackTheRefusalOfItsCommit(t *testing.T) {
	for refusedAgo, stays := range map[time.Duration]bool{time.Minute: false, 0: true} {
		g, listed := gateIn(t, t.TempDir()), time.Now().Add(-time.Second)
		l := source.Listing{Repo: asked.Target.Repo, Commit: "one", Asked: listed}
		commit := wire.Question{Target: l.Target()}
		g.warn(g.ledger.Refuse(ledger.Revision(commit.Target, commit.Realm), time.Now().Add(-refusedAgo), false))
		g.answered(asked, fromOrigin(l, listed))
		if word := g.report(commit).Revision; word.Refused != stays {
			t.Errorf("after a refusal of %v ago, the word is %+v", refusedAgo, word)
		}
	}
}

func TestOnlyARefusalUnderItsNameKeepsATokenFromWhatIsPublic(t *testing.T) {
	g := gateIn(t, t.TempDir())
	g.warn(g.ledger.Refuse(ledger.Token(asked.Credential), time.Now(), false))
	if word := g.report(asked).Named; word != nil {
		t.Errorf("for a token that is invalid elsewhere, the word is %+v", word)
	}
	g.warn(g.ledger.Refuse(ledger.Caller(asked.Target, asked.Credential), time.Now().Add(-time.Minute), false))
	if word := g.report(asked).Named; word == nil || !word.Refused {
		t.Errorf("for one that was refused here, it is %+v", word)
	}
}

func TestANodeKnowsNothingOfAnotherHubsQuestions(t *testing.T) {
	data := t.TempDir()
	g, own, other := gateIn(t, data), asked, asked
	g.hub, own.Hub, other.Hub = "own", "own", "other"
	l := source.Listing{Repo: asked.Target.Repo, Commit: "one", Private: true, Files: weights}
	g.warn(g.catalog.Save(asked.Target, l, nil))
	g.allowed(fromOrigin(l, time.Now()), asked.Credential)
	if m := g.recall(other); m.Listing != nil || len(m.Access.Grants) > 0 || m.Access.Caller != nil {
		t.Errorf("another hub's user was told %+v", m)
	}
	g.refused(other.Refusal(wire.RepoRefused))
	if m := g.recall(own); m.Listing == nil || len(m.Access.Grants) != 1 {
		t.Errorf("after a refusal by another hub, this hub's user was told %+v", m)
	}
}

func TestARateLimitIsRememberedUntilItsPauseOrTheNextListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gate{throttles: ttlcache.New[recentKey, struct{}]()}
		throttled := func() bool {
			return g.throttles.Has(recentKey{target: source.Target{Repo: asked.Target.Repo}, credential: asked.Credential})
		}
		limit := &wire.Answer{Question: asked, Problem: &errcode.Error{Kind: errcode.Throttled, RetryAfter: 5 * time.Minute}}
		g.noteThrottle(limit)
		g.noteThrottle(&wire.Answer{Question: asked, Listing: &source.Listing{}, Remembered: true})
		if time.Sleep(4 * time.Minute); !throttled() {
			t.Error("it is forgotten during the pause")
		}
		if time.Sleep(2 * time.Minute); throttled() {
			t.Error("it outlasts the pause")
		}
		g.noteThrottle(limit)
		if g.noteThrottle(&wire.Answer{Question: asked, Listing: &source.Listing{}}); throttled() {
			t.Error("it outlasts the hub's next listing")
		}
	})
}

func TestAnotherNodesRefusalClosesANameUnlessThisOneKnowsBetter(t *testing.T) {
	now, everyone := time.Now(), ledger.Everyone(asked.Target)
	for name, c := range map[string]struct {
		refused, yes, heard time.Duration // ago
		closes              bool
	}{
		"after its yes":                        {0, time.Hour, time.Minute, true},
		"before its yes":                       {0, time.Minute, time.Hour, false},
		"the one that it has taken back":       {time.Minute + time.Second, time.Minute, time.Minute - time.Second, false},
		"long after the one that it took back": {2 * time.Hour, time.Hour, time.Minute, true},
	} {
		g := gateIn(t, t.TempDir())
		if c.refused > 0 {
			g.closeToAll(asked.Target, now.Add(-c.refused))
		}
		g.warn(g.ledger.Allow(everyone, now.Add(-c.yes)))
		if g.closeUnlessReopened(asked.Target, now.Add(-c.heard)); g.ledger.Standing(everyone).Refused != c.closes {
			t.Errorf("a refusal %s should close it: %t", name, c.closes)
		}
	}
}
