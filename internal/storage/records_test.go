package storage

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// The totals and the twins are kept up step by step, so they are compared here with a count from scratch.
func TestRecordsKeepTheirTotalsAndTwins(t *testing.T) {
	rs, dice := newRecords(), rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		sum := manifest.Hash{byte(1 + dice.IntN(3))}
		size := int64(sum[0])
		key := contentKey(sum, size)
		if alias := byte(dice.IntN(3)); alias > 0 {
			key = source.Key{Kind: source.URL, Digest: manifest.Hash{sum[0], alias}, Size: size}
		}
		switch dice.IntN(3) {
		case 0:
			rs.remove(key)
		case 1:
			rs.put(Record{Key: key})
		default:
			rs.put(Record{Key: key, Sealed: true, SHA256: sum})
		}

		var twins []source.Key
		var files int
		var bytes int64
		seen := map[manifest.Hash]bool{}
		for key, packed := range rs.byKey {
			r := packed.unpack(key)
			if !r.Sealed || !seen[r.SHA256] {
				files++
				bytes += r.Key.Size
			}
			seen[r.SHA256] = true
			if r.SHA256 == sum {
				twins = append(twins, r.Key)
			}
		}
		got := rs.twins(contentKey(sum, size))
		slices.SortFunc(got, source.Key.Compare)
		slices.SortFunc(twins, source.Key.Compare)
		if rs.files != files || rs.bytes != bytes || !slices.Equal(got, twins) {
			t.Fatalf("%d files of %d bytes with twins %v, want %d of %d with %v", rs.files, rs.bytes, got, files, bytes, twins)
		}
	}
}
