package node

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/node/transfer"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
)

// A pull asks for more files while less than this is on its way. So shards end roughly in order, each is checked while the
// next ones come, and the coordinator hears of few. The bytes last eleven seconds at 25 Gbit/s, so no link waits for the next file.
const (
	windowBytes = 32 << 30
	windowFiles = 3
)

// passageShare is the part of a small store that a pull's window takes. The rest keeps the files that it has delivered, for
// the machines that are behind it.
const passageShare = 4

// fileQueue decides when a pull asks for each of its files. Every node takes them in the same order, so the nodes work on
// the same files at the same time and can trade pieces. It does no I/O.
type fileQueue struct {
	entries []source.Entry
	keys    []source.Key // of the entries; shared, and never changed
	next    int
	// late are small files that did not come in packs. They go before the entries.
	late []source.Entry
	// lateKeys has the keys of all that have been late. It is shared, and only grows.
	lateKeys []source.Key
	// refused are the files that found no room, and go first.
	refused []source.Entry
	// passage, unless it is zero, bounds the footprints of the files that have been taken and have not left. The store then
	// cannot have them all at once.
	passage int64

	// coming are the files that have been taken and have not arrived, leaving out those that were stored already.
	coming struct {
		large int
		bytes int64
	}
	// present is the footprint of the files that have been taken and have not left, and delivered counts those that left so.
	present   int64
	delivered int
}

// newFileQueue puts tiny files first. Fit is as in narrow. If there is any, the stored files go before all others, whose room
// they would otherwise be evicted for.
func newFileQueue(entries []source.Entry, fit []source.Key, stored func(source.Key) bool) *fileQueue {
	class := func(e source.Entry) int {
		switch {
		case len(fit) > 0 && stored(e.Key):
			return 0
		case e.Key.Tiny():
			return 1
		default:
			return 2
		}
	}
	if slices.ContainsFunc(entries, func(e source.Entry) bool { return class(e) != class(entries[0]) }) {
		var classes [3][]int
		for i, e := range entries {
			c := class(e)
			classes[c] = append(classes[c], i)
		}
		had, tiny, large := classes[0], classes[1], classes[2]
		early := 0
		if len(tiny) > manyTiny && len(fit) == 0 {
			early = fillers(entries, large)
		}
		sorted := make([]source.Entry, 0, len(entries))
		for _, i := range slices.Concat(had, large[:early], tiny, large[early:]) {
			sorted = append(sorted, entries[i])
		}
		entries = sorted
	}
	q := &fileQueue{entries: entries}
	q.keys = source.Keys(q.entries)
	q.narrow(fit)
	return q
}

// More than manyTiny tiny files take several rounds, in which they mostly wait and leave the link half idle. So up to maxFillers
// large files come beside them. The coordinator gives those only what the tiny ones cannot use.
const manyTiny, maxFillers = 256, 8

// fillers returns how many of some large files can be under way without closing the window.
func fillers(entries []source.Entry, large []int) (count int) {
	for bytes := int64(0); count < min(len(large), maxFillers); count++ {
		if bytes += entries[large[count]].Key.Size; bytes >= windowBytes && count+1 >= windowFiles {
			break
		}
	}
	return count
}

func footprint(key source.Key) int64 { return storage.Footprint(key.Size).Disk }

// narrow is told that the store has room only for some of the largest files at once. With none, it has room for all.
func (q *fileQueue) narrow(fit []source.Key) {
	var room int64
	for _, key := range fit {
		room += footprint(key) / passageShare
	}
	if room > 0 && (q.passage == 0 || room < q.passage) {
		q.passage = room
	}
}

// waiting returns how many files have yet to be taken.
func (q *fileQueue) waiting() int { return len(q.refused) + len(q.late) + len(q.entries) - q.next }

func (q *fileQueue) addLate(entries []source.Entry) {
	q.late, q.lateKeys = append(q.late, entries...), append(q.lateKeys, source.Keys(entries)...)
}

// turn is a file that has been taken from a queue.
type turn struct {
	entry source.Entry
	// coming is set if it has to be fetched, and passage is what the queue's was.
	coming  bool
	passage int64
}

// take returns the next file, unless there is none or it must wait.
func (q *fileQueue) take(stored func(source.Key) bool) (_ turn, ok bool) {
	rest := q.refused
	if len(rest) == 0 {
		rest = q.late
	}
	if len(rest) == 0 {
		rest = q.entries[q.next:]
	}
	if len(rest) == 0 {
		return turn{}, false
	}
	key := rest[0].Key
	t := turn{entry: rest[0], coming: !stored(key), passage: q.passage}
	windowIsFull := t.coming && q.coming.bytes >= windowBytes && q.coming.large >= windowFiles
	storeIsFull := q.passage > 0 && q.present > 0 && q.present+footprint(key) > q.passage
	if windowIsFull || storeIsFull {
		return turn{}, false
	}
	switch {
	case len(q.refused) > 0:
		q.refused = q.refused[1:]
	case len(q.late) > 0:
		q.late = q.late[1:]
	default:
		q.next++
	}
	q.present += footprint(key)
	q.countComing(t, 1)
	return t, true
}

func (q *fileQueue) countComing(t turn, change int) {
	if !t.coming {
		return
	}
	if q.coming.bytes += int64(change) * t.entry.Key.Size; !t.entry.Key.Tiny() {
		q.coming.large += change
	}
}

// arrived says that a file is sealed.
func (q *fileQueue) arrived(t turn) { q.countComing(t, -1) }

// left says that a file which has arrived is no longer needed in the store.
func (q *fileQueue) left(t turn) {
	q.present -= footprint(t.entry.Key)
	q.delivered++
}

// putBack returns a file that has not arrived.
func (q *fileQueue) putBack(t turn) {
	q.countComing(t, -1)
	q.present -= footprint(t.entry.Key)
	q.refused = append(q.refused, t.entry)
}

// span returns the files that need room together, if the store can have them all: so many from the first that is not delivered.
// The last ones that were delivered fill that up, so that a release which fits evicts none of its own.
func (q *fileQueue) span(files int) transfer.Span {
	if len(q.late) > 0 || len(q.keys) == 0 || len(q.lateKeys) > 0 && q.next == len(q.keys) {
		end := min(max(len(q.lateKeys)-len(q.late), files), len(q.lateKeys))
		return transfer.Span{Now: q.lateKeys[max(0, end-files):end], Later: slices.Clip(q.lateKeys[end:])}
	}
	end := min(q.delivered+files, len(q.keys))
	return transfer.Span{Now: q.keys[max(0, end-files):end], Later: q.keys[end:]}
}
