package storage

import (
	"context"
	"crypto/md5"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

func TestASealedFileOfUnevenPartsOutlastsADamagedClaimWithoutTheirSizes(t *testing.T) {
	s, dir, all := newSample(fourPieces), t.TempDir(), []int{0, 1, 2, 3}
	first, second := md5.Sum(s.data[:10]), md5.Sum(s.data[10:])
	ofParts := md5.Sum(append(first[:], second[:]...))
	sum := source.NewChecksum(source.SumMD5, ofParts[:])
	sum.PartSize = source.ListedParts
	key := s.urlKey().With(sum)

	store := openStore(t, vfs.OS{}, dir)
	f := openFile(t, store, key)
	s.write(t, f, all...)
	_, err := f.Seal(WithPartSizes(t.Context(), func(context.Context) ([]int64, error) { return []int64{10, key.Size - 10}, nil }))
	check(t, err)
	check(t, store.Close())
	edit(t, store.path(key, ledgerSuffix), func(b []byte) []byte { b[2*entrySize+3] ^= 1; return b })

	s.expect(t, openFile(t, openStore(t, vfs.OS{}, dir), key), all...)
}
