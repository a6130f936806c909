package wire

import (
	"bytes"
	"fmt"
	"reflect"
	"sync"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// Callable is a pointer to a request whose reply is an R. To add a call, give its request the method returns, add a row to
// [calls], and document it. The request and the reply may have the methods valid and limit, as other messages do.
type Callable[R any] interface{ returns(R) }

// Traits say how a call may be sent.
type Traits uint8

// The traits of a call.
const (
	// Repeatable marks a request that does no harm if it arrives twice. Only such a request is sent again after it may have arrived.
	Repeatable Traits = 1 << iota
	// InCore marks a request that the coordinator's state machine answers. It travels on the member's session, after the
	// member's reports, so the coordinator knows all that the member held when it asked.
	InCore
)

// calls returns every call. The names of the request's and the reply's types identify them on the wire, so they are part of the protocol.
func calls() []callKind {
	return []callKind{
		defineCall(&Checkpoint{}, InCore|Repeatable),
		defineCall(&Surplus{}, InCore|Repeatable),
		defineCall(&Draw{}, InCore|Repeatable),
		defineCall(&FindHolders{}, InCore|Repeatable),
		defineCall(&Enlist{}, InCore|Repeatable),
		defineCall(&Crossing{}, InCore|Repeatable),
		defineCall(&TakeSeat{}, InCore|Repeatable),
		defineCall(&Refusal{}, InCore|Repeatable),

		defineCall(&FindClosed{}, Repeatable),

		defineCall(&NameSync{}, Repeatable),
		defineCall(&NameChange{}, Repeatable),
		defineCall(&BindTag{}, Repeatable),
		defineCall(&ReferTag{}, Repeatable),

		defineCall(&NameGreeting{}, Repeatable),
		defineCall(&NameNotice{}, Repeatable),
		defineCall(&NameSearch{}, Repeatable),

		defineCall(&PlaceCopy{}, Repeatable),
		defineCall(&FindKeepers{}, Repeatable),
		defineCall(&KeepCopy{}, Repeatable),
		defineCall(&TrimCopy{}, 0),
		defineCall(&PartCall{}, Repeatable),
		defineCall(&OfferDraft{}, Repeatable),
		defineCall(&AwaitDrafts{}, Repeatable),
		defineCall(&OrderCall{}, Repeatable),
	}
}

type callKind struct {
	request, reply reflect.Type
	traits         Traits
}

func defineCall[R any](request Callable[R], traits Traits) callKind {
	return callKind{reflect.TypeOf(request).Elem(), reflect.TypeFor[R](), traits}
}

// bodyKind is a request or a reply. A reply has no traits.
type bodyKind struct {
	reflect.Type
	traits Traits
}

// bodies has the requests and the replies by name. A type can be both.
var bodies = sync.OnceValue(func() map[string]bodyKind {
	kinds := map[string]bodyKind{}
	for _, c := range calls() {
		kinds[c.reply.Name()] = bodyKind{Type: c.reply}
	}
	for _, c := range calls() {
		kinds[c.request.Name()] = bodyKind{c.request, c.traits}
	}
	return kinds
})

func nameOf(body any) string { return reflect.TypeOf(body).Elem().Name() }

// Has reports whether a request has the trait.
func (t Traits) Has(request any) bool { return bodies()[nameOf(request)].traits&t != 0 }

// Call carries a request, on a ForCalls link or on a session. It gets one final [Reply] with the same ID.
type Call struct {
	ID uint64 `cbor:"1,keyasint"`
	// To is the node that must answer, unless any node of its site will do. The key shows only that a peer is of the fleet, and
	// anyone on the path can forward a connection to another node, whose answer would then count twice.
	To Addr `cbor:"2,keyasint,omitzero"`
	// Hops counts the nodes that have passed the request on towards their coordinator.
	Hops    uint8 `cbor:"3,keyasint,omitzero"`
	Request Body  `cbor:"4,keyasint"`
}

// Answer returns the reply that ends the call with a pointer to its result.
func (c *Call) Answer(result any) *Reply { return &Reply{ID: c.ID, Result: Body{result}} }

// Postpone returns the reply which says that the request has had no effect, and should be sent again shortly.
func (c *Call) Postpone() *Reply { return &Reply{ID: c.ID, Again: true} }

// Reply answers the Call with the same ID. It is final unless Working or Long is set.
type Reply struct {
	ID      uint64         `cbor:"1,keyasint"`
	Problem *errcode.Error `cbor:"2,keyasint,omitzero"`
	// Result may come with a Problem.
	Result Body `cbor:"3,keyasint,omitzero"`
	// Again is set by [Call.Postpone].
	Again bool `cbor:"4,keyasint,omitzero"`
	// Working says that the sender waits for a call of its own, which is making progress.
	Working bool `cbor:"5,keyasint,omitzero"`
	// Long says that the final reply follows, and is long.
	Long bool `cbor:"6,keyasint,omitzero"`
}

func (r *Reply) valid() bool { return validProblem(r.Problem) }

// NoResult is the result of a request that returns nothing.
type NoResult struct{}

// Body holds a pointer to a request or a result. Value is nil for one that only a later release knows. The encoding is the name
// of the type, a zero byte, and CBOR.
type Body struct{ Value any }

// Long reports whether the body may take longer to send than a caller waits for a silent peer.
func (b Body) Long() bool {
	if found, ok := b.Value.(*SearchReply); ok { // A coordinator sends it to every member, so it is not measured each time.
		return (&Contents{Files: found.Files}).Long()
	}
	return Weight(b.Value) > LongContents
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (b Body) MarshalBinary() ([]byte, error) {
	if b.Value == nil {
		return nil, nil
	}
	name := nameOf(b.Value)
	if bodies()[name].Type != reflect.TypeOf(b.Value).Elem() {
		return nil, fmt.Errorf("%T is not part of any call", b.Value)
	}
	out := bytes.NewBufferString(name + "\x00")
	if err := encoding.MarshalToBuffer(b.Value, out); err != nil {
		return nil, err
	}
	if out.Len() > limitOf(b.Value) {
		return nil, fmt.Errorf("a %T of %d bytes is more than a peer accepts", b.Value, out.Len())
	}
	return out.Bytes(), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (b *Body) UnmarshalBinary(data []byte) error {
	name, encoded, _ := bytes.Cut(data, []byte{0})
	kind, known := bodies()[string(name)]
	if !known {
		return nil
	}
	if b.Value = reflect.New(kind.Type).Interface(); len(data) > limitOf(b.Value) {
		return fmt.Errorf("%s of %d bytes", name, len(data))
	}
	return decodeInto(b.Value, encoded)
}
