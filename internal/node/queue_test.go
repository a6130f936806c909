package node

import (
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

func shardsOf(count int, size int64) (entries []source.Entry) {
	for i := range count {
		entries = append(entries, source.Entry{Key: source.Key{Kind: source.SHA256, Digest: manifest.Hash{byte(i)}, Size: size}})
	}
	return entries
}

func noneStored(source.Key) bool { return false }

func takeAll(q *fileQueue, stored func(source.Key) bool) (turns []turn) {
	for t, ok := q.take(stored); ok; t, ok = q.take(stored) {
		turns = append(turns, t)
	}
	return turns
}

func TestAPullAsksForAFewShardsAtATimeAndForTheNextAsSoonAsOneIsSealed(t *testing.T) {
	t.Parallel()
	for size, want := range map[int64]int{10 << 30: 4, 50 << 30: windowFiles, 1 << 30: 32} {
		entries := shardsOf(200, size)
		q := newFileQueue(entries, nil, noneStored)
		first := takeAll(q, noneStored)
		q.arrived(first[1])
		if next := takeAll(q, noneStored); len(first) != want || len(next) != 1 || next[0].entry != entries[want] {
			t.Errorf("of shards of %d GiB, it took %d and then %v", size>>30, len(first), next)
		}
	}
}

func TestStoredShardsAreAllCheckedAtOnce(t *testing.T) {
	t.Parallel()
	stored := func(source.Key) bool { return true }
	if taken := takeAll(newFileQueue(shardsOf(200, 10<<30), nil, stored), stored); len(taken) != 200 {
		t.Errorf("it took %d", len(taken))
	}
}

func TestASmallStoreGivesWhatItHasFirstAndTakesAShardOnlyOnceAnotherHasLeft(t *testing.T) {
	t.Parallel()
	entries := shardsOf(20, 1<<30)
	stored := func(key source.Key) bool { return key == entries[9].Key }
	q := newFileQueue(entries, source.Keys(entries[:2*passageShare]), stored)
	expect := func(want ...source.Entry) []turn {
		t.Helper()
		got := takeAll(q, stored)
		if !slices.EqualFunc(got, want, func(a turn, b source.Entry) bool { return a.entry == b }) {
			t.Fatalf("took %v, want %v", got, want)
		}
		return got
	}
	first := expect(entries[9], entries[0])
	q.arrived(first[0])
	expect()
	q.left(first[0])
	refused := expect(entries[1])

	q.narrow(source.Keys(entries[:1])) // Somebody has taken most of the room.
	q.putBack(refused[0])
	expect()
	q.arrived(first[1])
	q.left(first[1])
	expect(entries[1])
}

func TestAFewShardsComeBesideManyTinyFilesButNeverHoldThemUp(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		tiny, early int
		size        int64
	}{
		{tiny: 10, size: 1 << 30, early: 0},
		{tiny: 1000, size: 1 << 30, early: maxFillers},
		{tiny: 1000, size: 10 << 30, early: 3},
		{tiny: 1000, size: 50 << 30, early: windowFiles - 1},
	} {
		q := newFileQueue(slices.Concat(shardsOf(20, c.size), shardsOf(c.tiny, 1000)), nil, noneStored)
		taken := takeAll(q, noneStored)
		early := slices.IndexFunc(taken, func(t turn) bool { return t.entry.Key.Tiny() })
		if early != c.early || len(taken) < early+c.tiny {
			t.Errorf("%+v: %d shards came first, and %d files in all", c, early, len(taken))
		}
	}
}
