package local

import (
	"context"
	"sync"
)

// receipts follows the sealed files that a caller is copying to another disk. Until it has closed one, evicting that would
// free nothing, so the node counts it as in use. It is safe for concurrent use.
type receipts struct {
	awaited sync.Map // Sealed.Ticket to a channel that its receipt closes
}

// readReceipts takes the caller's receipts until stop is called.
func (x *exchange) readReceipts(ctx context.Context) (_ *receipts, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var r receipts
	var reader sync.WaitGroup
	reader.Go(func() { r.read(ctx, x) })
	return &r, func() {
		cancel()
		reader.Wait()
	}
}

func (r *receipts) read(ctx context.Context, x *exchange) {
	for {
		message, err := x.next(ctx)
		if closeIfAny(message.file); err != nil {
			return
		}
		if received, ok := r.awaited.LoadAndDelete(message.Receipt); ok {
			close(received.(chan struct{}))
		}
	}
}

// await calls send, and returns once the receipt for a ticket has come.
func (r *receipts) await(ctx context.Context, ticket int64, send func() error) error {
	received := make(chan struct{})
	r.awaited.Store(ticket, received)
	if err := send(); err != nil {
		return err
	}
	select {
	case <-received:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Done tells the node that the caller has closed a sealed file. It may be called during Fetch, from any goroutine.
func (p *Pull) Done(s Sealed) {
	if s.Ticket != 0 {
		p.call.tell(request{Receipt: s.Ticket}, nil)
	}
}
