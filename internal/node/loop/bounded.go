package loop

// Bounded posts events to a queue, and makes the callers wait while too many of those events have yet to run. A link that posts
// through it stops reading while the loop is behind, so no peer can fill the node's memory. It is safe for concurrent use.
type Bounded struct {
	queue  *Queue
	queued chan struct{} // has an element for each event that has yet to run
}

// NewBounded allows so many events in the queue at once.
func NewBounded(queue *Queue, limit int) *Bounded {
	return &Bounded{queue: queue, queued: make(chan struct{}, limit)}
}

// Post queues an event, unless the loop stops first. It must not be called on the loop.
func (b *Bounded) Post(event func()) {
	select {
	case b.queued <- struct{}{}:
		b.queue.Post(func() {
			<-b.queued
			event()
		})
	case <-b.queue.Context().Done():
	}
}
