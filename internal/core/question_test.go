package core_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

var branch = wire.Question{Target: source.Target{Repo: "org/model", Revision: "main"}}

// following returns a member, and its session with a coordinator that the test plays.
func following() (*pausable, *wiretest.Link) {
	coordinator := wiretest.Addr(1)
	p := newPausable(coordinator)
	session := p.host.To(coordinator)
	p.Receive(session, &wire.CoordinatorInfo{Coordinator: coordinator})
	p.Receive(session, &wire.Heartbeat{Interval: time.Hour / 100})
	p.run(time.Millisecond)
	return p, session
}

func TestAnAnswerIsAsOldAsItsQuestionHoweverLateItIsRead(t *testing.T) {
	p, session := following()
	p.Ask(branch)
	withdrawn := wiretest.Take[wire.Lookup](session)[0].Stamp
	p.Withdraw(branch)
	p.run(time.Millisecond)
	p.Ask(branch)
	sent, stamp := p.now, wiretest.Take[wire.Lookup](session)[0].Stamp
	p.pause(20 * time.Second)
	p.Receive(session, &wire.Answer{Question: branch, Listing: &source.Listing{}, Stamp: withdrawn})
	p.Receive(session, &wire.Answer{Question: branch, Listing: &source.Listing{}, Stamp: stamp, Age: time.Second})
	if got := p.host.answers; len(got) != 1 || !got[0].Asked.Equal(sent.Add(-time.Second)) {
		t.Errorf("the host got %+v, want one answer from a second before %v", got, sent)
	}
}

func TestOurOwnPauseIsNotAnOutage(t *testing.T) {
	p, session := following()
	p.Ask(branch)
	for _, pause := range []time.Duration{7 * time.Second, 0} {
		stamp := wiretest.Take[wire.Lookup](session)[0].Stamp
		p.pause(pause)
		p.Receive(session, &wire.Answer{Question: branch, Listing: &source.Listing{}, Stamp: stamp, Remembered: true})
		if taken := len(p.host.answers) > 0; taken != (pause == 0) {
			t.Fatalf("after a pause of %v, a remembered listing was taken: %v", pause, taken)
		}
	}
}

func TestAQuestionThatHadNoRoomIsAskedAgain(t *testing.T) {
	p, session := following()
	p.Ask(branch)
	wiretest.Take[wire.Lookup](session)
	p.Receive(session, &wire.Answer{Question: branch, Dropped: true, Problem: errcode.New(errcode.Unavailable, "no room")})
	p.run(time.Minute / 2)
	if again := wiretest.Take[wire.Lookup](session); len(again) != 1 {
		t.Errorf("it was asked %d times more", len(again))
	}
}

func TestAQuestionThatHasHadItsTurnIsAskedAgainLast(t *testing.T) {
	p, session := following()
	later := branch
	later.Target.Repo = "org/later"
	for _, q := range []wire.Question{branch, later} {
		p.Ask(q)
		p.run(100 * time.Millisecond)
	}
	wiretest.Take[wire.Lookup](session)
	for _, q := range []wire.Question{later, branch} {
		p.Receive(session, &wire.Answer{Question: q, Dropped: true, Problem: errcode.New(errcode.Unavailable, "no room")})
	}
	p.run(time.Second)
	if again := wiretest.Take[wire.Lookup](session); len(again) != 2 || again[0].Question != later {
		t.Errorf("asked again: %+v", again)
	}
}

func TestAMemberSeesForItselfThatItHasNoRoute(t *testing.T) {
	for _, hubAnswers := range []bool{true, false} {
		p, session := following()
		p.Ask(branch)
		stamp := wiretest.Take[wire.Lookup](session)[0].Stamp
		p.Receive(session, &wire.Answer{Question: branch, Listing: &source.Listing{}, Stamp: stamp, Remembered: true, NoRoute: true})
		p.run(500 * time.Millisecond)
		if hubAnswers {
			p.Send(&wire.Probe{})
		}
		p.run(time.Second)
		taken, askedAgain := len(p.host.answers) > 0, len(wiretest.Take[wire.Lookup](session)) > 0
		if taken == hubAnswers || askedAgain != hubAnswers {
			t.Errorf("the hub answers: %v, memory was taken: %v, the question was asked again: %v", hubAnswers, taken, askedAgain)
		}
	}
}

func TestAParcelThatLaterNewsHasOvertakenIsNotUsed(t *testing.T) {
	refusal := branch.Refusal(wire.RepoRefused)
	moved := func(repo string) wire.Message {
		return &wire.Correction{Target: source.Target{Repo: repo, Revision: "main"}, Commit: "new"}
	}
	for name, c := range map[string]struct {
		before, meanwhile wire.Message
		used              bool
	}{
		"a refusal":                    {meanwhile: &refusal},
		"a newer commit":               {meanwhile: moved("Org/Model")},
		"a commit of another":          {meanwhile: moved("org/other"), used: true},
		"news that came before it did": {before: moved("org/model"), used: true},
	} {
		p, session := following()
		p.Ask(branch)
		answer := &wire.Answer{Question: branch, Listing: &source.Listing{Commit: "old", Private: true}}
		answer.Stamp = wiretest.Take[wire.Lookup](session)[0].Stamp
		for _, m := range []wire.Message{c.before, wire.Wrap(answer), c.meanwhile, answer} {
			p.Receive(session, m)
		}
		used, askedAgain := len(p.host.answers) > 0, len(wiretest.Take[wire.Lookup](session)) > 0
		if used != c.used || askedAgain == c.used {
			t.Errorf("%s: the answer was used: %v, the question was asked again: %v", name, used, askedAgain)
		}
	}
}
