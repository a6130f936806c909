package access

import (
	"crypto/sha256"
	"fmt"
	"iter"

	"github.com/kettle-swarm/kettle/internal/source"
)

// maxServed bounds the pairs of a token and a file that are remembered. Beyond it the older half is forgotten.
const maxServed = 1 << 17

// servedBegunLine says that the log has been taking such pairs, so that it is not from a build before those.
const servedBegunLine = "served-begun"

// pair is the hash of a credential and a key. A damaged one matches nothing.
type pair = [16]byte

func pairOf(credential [16]byte, key source.Key) pair {
	sum := sha256.Sum256(fmt.Append(credential[:], key))
	return pair(sum[:])
}

// served has the files that the hub has shown it would serve to each token.
type served struct {
	begun bool
	has   map[pair]bool
	order []pair
}

func (s *served) add(p pair) (added bool) {
	if s.has[p] {
		return false
	}
	if len(s.order) == maxServed {
		for _, old := range s.order[:maxServed/2] {
			delete(s.has, old)
		}
		s.order = append(s.order[:0], s.order[maxServed/2:]...)
	}
	s.has[p], s.order = true, append(s.order, p)
	return true
}

func appendServed(text []byte, p pair) []byte { return appendLine(text, fmt.Sprintf("served %x", p)) }

func (s *served) encode(text []byte) []byte {
	for _, p := range s.order {
		text = appendServed(text, p)
	}
	if s.begun {
		text = appendLine(text, servedBegunLine)
	}
	return text
}

// Served reports whether the hub is known to have served a file to a credential, or shown that it would. That is no
// permission, which the hub may have withdrawn since.
func (l *Ledger) Served(credential [16]byte, key source.Key) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.served.has[pairOf(credential, key)]
}

// RecordServed durably notes what Served reports.
func (l *Ledger) RecordServed(credential [16]byte, key source.Key) error {
	return l.change(func() { l.addServed(credential, key) })
}

func (l *Ledger) addServed(credential [16]byte, key source.Key) {
	if p := pairOf(credential, key); l.served.add(p) {
		l.unwritten = appendServed(l.unwritten, p)
	}
}

// beginServed credits a sound log of an earlier build with what was delivered under it.
func (l *Ledger) beginServed(delivered iter.Seq2[[16]byte, source.Key]) {
	if l.served.begun {
		return
	}
	if delivered != nil && !l.doubted {
		for credential, key := range delivered {
			l.served.add(pairOf(credential, key))
		}
	}
	l.served.begun = true
	l.unwritten = l.served.encode(l.unwritten)
}
