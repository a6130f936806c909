package lookup

import "time"

// Woke says that the coordinator's process was paused. Its clock stood still meanwhile, but the hub went on, so
// every answer that the broker keeps has grown older by the length of the pause.
func (b *Broker) Woke(pause time.Duration) {
	for _, q := range b.queries {
		q.answered = q.answered.Add(-pause)
		q.retryAt = q.retryAt.Add(-pause)
	}
}
