package access

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/record"
)

// Any caller can have the origin refuse it without end, so there is no room for every refusal. Yet none may be lost, since a node
// that was away may come back with the grant that it ended. So an old refusal shrinks to a trace of twelve bytes. When there are
// too many of those, the older half become one horizon, before which no yes counts.

const (
	maxTraces = 1 << 18
	// tracesInLine bounds what one damaged line loses.
	tracesInLine = 256
	traceSize    = 12
)

// traces are refusals that have lost their standings. Times are in Unix seconds, rounded up.
type traces struct {
	refused map[uint64]uint32 // by fingerprint
	horizon uint32
}

func fingerprint(c Subject) uint64 {
	sum := sha256.Sum256(slices.Concat(c.Name[:], c.Credential[:]))
	return binary.BigEndian.Uint64(sum[:])
}

// Horizon returns the time up to which any caller may have been refused without a record, or zero.
func (l *Ledger) Horizon() time.Time {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.traces.horizon == 0 {
		return time.Time{}
	}
	return time.Unix(int64(l.traces.horizon), 0)
}

// recorded returns a caller's standing, or what is left of it.
func (l *Ledger) recorded(subject Subject) standing {
	s, known := l.standings[subject]
	if known || len(l.traces.refused) == 0 {
		return s
	}
	if at, refused := l.traces.refused[fingerprint(subject)]; refused {
		s.Refused, s.At = true, time.Unix(int64(at), 0)
	}
	return s
}

func (t *traces) add(subject Subject, at time.Time) {
	if len(t.refused) >= maxTraces {
		median := slices.Sorted(maps.Values(t.refused))[len(t.refused)/2]
		t.horizon = max(t.horizon, median)
		maps.DeleteFunc(t.refused, func(_ uint64, at uint32) bool { return at <= median })
	}
	t.refused[fingerprint(subject)] = uint32(max(at.Unix(), 0) + 1)
}

func (t *traces) appendLines(text []byte) []byte {
	if t.horizon > 0 {
		text = record.AppendLine(text, fmt.Sprint(horizonLine, " ", t.horizon))
	}
	var packed []byte
	for subject, at := range t.refused {
		packed = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(packed, subject), at)
	}
	for some := range slices.Chunk(packed, tracesInLine*traceSize) {
		text = record.AppendLine(text, tracesLine+" "+base64.StdEncoding.EncodeToString(some))
	}
	return text
}

// replay takes an intact line of the log, if it is one of those.
func (t *traces) replay(verb, value string) {
	switch verb {
	case horizonLine:
		horizon, _ := strconv.ParseUint(value, 10, 32)
		t.horizon = uint32(horizon)
	case tracesLine:
		packed, _ := base64.StdEncoding.DecodeString(value)
		for ; len(packed) >= traceSize; packed = packed[traceSize:] {
			t.refused[binary.BigEndian.Uint64(packed)] = binary.BigEndian.Uint32(packed[8:])
		}
	}
}
