package call

import (
	"context"
	"time"
)

const (
	// DefaultPatience is how long a call or a handler waits while nothing moves. It leaves a coordinator the time to ask other sites.
	DefaultPatience = SitePatience + 2*time.Second
	// SitePatience is the same for a call to another site. It leaves that site the time to ask its own members.
	SitePatience = 4 * time.Second
	// longest bounds a wait, however much moves. The longest message takes that at 500 kbit/s.
	longest = 10 * time.Minute
	// lookPause spaces a call's looks at its link, and a handler's reports of progress.
	lookPause = 500 * time.Millisecond
)

// patience is a deadline that progress renews. Its fields do not change.
type patience struct {
	began time.Time
	span  time.Duration
	timer *time.Timer
	// outer is the patience of the parent context, or nil.
	outer *patience
	// moved, if set, is told of progress.
	moved func()
}

type patienceKey struct{}

// WithPatience is like [context.WithTimeout], but the time starts again whenever a call that is made with the context makes progress.
func WithPatience(ctx context.Context, span time.Duration) (context.Context, context.CancelFunc) {
	return withPatience(ctx, span, nil)
}

func withPatience(parent context.Context, span time.Duration, moved func()) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	p := &patience{began: time.Now(), span: span, outer: patienceOf(parent), moved: moved}
	p.timer = time.AfterFunc(span, func() { cancel(context.DeadlineExceeded) })
	return context.WithValue(ctx, patienceKey{}, p), func() {
		p.timer.Stop()
		cancel(nil)
	}
}

func patienceOf(ctx context.Context) *patience {
	p, _ := ctx.Value(patienceKey{}).(*patience)
	return p
}

// noteProgress renews every patience of a context.
func noteProgress(ctx context.Context) {
	for p := patienceOf(ctx); p != nil && time.Since(p.began) < longest; p = p.outer {
		p.timer.Reset(p.span)
		if p.moved != nil {
			p.moved()
		}
	}
}
