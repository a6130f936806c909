package call

import "sync"

// Inboxes matches replies to the requests that have many, such as a command to many machines. The sender of such a request decides
// when to repeat it, and when it has heard enough. The zero value is ready, and safe for concurrent use.
type Inboxes[M any] struct{ open sync.Map }

// Open returns the channel for the replies with an ID, in place of any earlier one. It holds up to backlog replies, and further
// ones are dropped. Call done when no more are wanted.
func (b *Inboxes[M]) Open(id uint64, backlog int) (replies <-chan M, done func()) {
	inbox := make(chan M, backlog)
	b.open.Store(id, inbox)
	return inbox, func() { b.open.CompareAndDelete(id, inbox) }
}

// Deliver passes a reply to its inbox, if that is open and has room. It does not block.
func (b *Inboxes[M]) Deliver(id uint64, reply M) {
	if inbox, ok := b.open.Load(id); ok {
		select {
		case inbox.(chan M) <- reply:
		default:
		}
	}
}

// Len counts the inboxes that are open.
func (b *Inboxes[M]) Len() (count int) {
	for range b.open.Range {
		count++
	}
	return count
}
