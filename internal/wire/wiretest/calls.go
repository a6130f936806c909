package wiretest

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Call returns the message that carries a request.
func Call[R any](request wire.Callable[R]) *wire.Call {
	return &wire.Call{ID: 1, Request: wire.Body{Value: request}}
}

// TakeResults removes the sent replies that have one type of result, and returns those results.
func TakeResults[R any](l *Link) (results []*R) {
	l.Sent = slices.DeleteFunc(l.Sent, func(m wire.Message) bool {
		reply, ok := m.(*wire.Reply)
		if !ok {
			return false
		}
		result, ok := reply.Result.Value.(*R)
		if ok {
			results = append(results, result)
		}
		return ok
	})
	return results
}
