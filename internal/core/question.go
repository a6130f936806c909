package core

import (
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// pauseSpoilsMemory is how long this node may be paused during a lookup before the origin's apparent silence could
	// be its own.
	pauseSpoilsMemory = 2 * time.Second
	// maxRepeats is how many of the questions that the coordinator had no room for are asked again at each tick.
	maxRepeats = 32
)

// question is a lookup that this node has asked the coordinator for.
type question struct {
	wire.Question
	// sent is when it was last sent, by the host's time, and paused reports whether the node has been paused since.
	sent   time.Time
	paused func() bool
	// begun is set from when this node is let download the file of a URL, until that fails.
	begun bool
	// dropped is set while the coordinator has no room for it.
	dropped bool
	// withheld is a remembered answer that waits for a probe of the hub.
	withheld *wire.Answer
	// inParcel is set while the listing of its answer is being fetched, and overtaken if later news of it has come meanwhile.
	inParcel, overtaken bool
}

// Ask asks the coordinator which files a name stands for. Host.Answered follows, perhaps several times with a temporary
// problem before the final answer.
func (n *Node) Ask(q wire.Question) {
	if n.findQuestion(q) < 0 {
		open := &question{Question: q}
		n.questions = append(n.questions, open)
		n.Send(n.stamp(open))
	}
}

func (n *Node) findQuestion(q wire.Question) int {
	return slices.IndexFunc(n.questions, func(open *question) bool { return open.Question == q })
}

// stamp returns the message that asks a question now.
func (n *Node) stamp(q *question) *wire.Lookup {
	q.sent, q.paused = n.hostNow, n.WatchPauses()
	again := q.dropped
	q.dropped, q.withheld, q.inParcel, q.overtaken = false, nil, false, false
	return &wire.Lookup{Question: q.Question, Stamp: q.sent.UnixNano(), Begun: q.begun, Again: again}
}

// setBegun notes whether this node is downloading the file of one of its own questions.
func (n *Node) setBegun(q wire.Question, begun bool) {
	if i := n.findQuestion(q); i >= 0 {
		n.questions[i].begun = begun
	}
}

// repeatQuestions asks some of the dropped questions again, those first that have waited longest.
func (n *Node) repeatQuestions() {
	dropped := slices.DeleteFunc(slices.Clone(n.questions), func(q *question) bool { return !q.dropped })
	for _, q := range dropped[:min(len(dropped), maxRepeats)] {
		n.Send(n.stamp(q))
	}
}

// Withdraw cancels an Ask.
func (n *Node) Withdraw(q wire.Question) {
	if i := n.findQuestion(q); i >= 0 {
		n.questions = slices.Delete(n.questions, i, i+1)
		n.Send(&wire.Withdraw{Question: q})
	}
}

// noteOrder sees each message from the coordinator as it arrives. An answer in a parcel is whole only later, and must not undo a
// refusal or a newer commit that was sent after it.
func (n *Node) noteOrder(msg wire.Message) {
	overtake := func(concerns func(source.Target) bool) {
		for _, q := range n.questions {
			q.overtaken = q.overtaken || q.inParcel && concerns(q.Target)
		}
	}
	switch m := msg.(type) {
	case *wire.Parcel:
		for _, q := range n.questions {
			q.inParcel = q.inParcel || m.Answer != nil && m.Answer.Question == q.Question
		}
	case *wire.Refusal: // A refusal also concerns identifiers, and other names that its token has opened.
		overtake(func(source.Target) bool { return true })
	case *wire.Correction:
		overtake(func(t source.Target) bool { return strings.EqualFold(t.Repo, m.Target.Repo) })
	}
}

// answered gives the host an answer, dated by the host's own clock. The date does not depend on when the answer is
// read, so one that has waited in a socket shows its true age.
func (n *Node) answered(answer *wire.Answer) {
	i := n.findQuestion(answer.Question)
	if i < 0 {
		return
	}
	switch q := n.questions[i]; {
	case answer.Problem != nil && answer.Problem.Passing():
		if answer.Dropped { // It goes last. If it has just had its turn, it would otherwise take the next free place too.
			q.dropped = true
			n.questions = append(slices.Delete(n.questions, i, i+1), q)
		}
		n.host.Answered(answer)
	case answer.Stamp != q.sent.UnixNano():
		// It answers an earlier asking, which was withdrawn. The answer to this one follows.
	case q.overtaken, answer.Remembered && q.paused():
		n.Send(n.stamp(q))
	case answer.NoRoute && !n.routeLost():
		n.withhold(q, answer)
	default:
		n.questions = slices.Delete(n.questions, i, i+1)
		dated := *answer
		dated.Asked = q.sent.Add(-answer.Age)
		n.host.Answered(&dated)
	}
}

// WatchPauses returns a function that reports whether the node has since been paused for so long that a failure or a
// silence of the origin may be its own.
func (n *Node) WatchPauses() (paused func() bool) {
	before := n.clock.paused
	return func() bool { return n.clock.paused-before > pauseSpoilsMemory }
}
