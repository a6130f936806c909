package access_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
)

func TestALostLogIsNotTakenForThatOfAnEarlierBuild(t *testing.T) {
	data, reader, heir := t.TempDir(), [16]byte{1}, [16]byte{2}
	must(t, open(t, data).RecordServed(reader, kept))
	for _, lost := range []bool{false, true, true} {
		l, err := access.Open(access.Config{
			Data: data, Stored: func(source.Key) bool { return true }, Remembers: func() bool { return true },
			Delivered: func(yield func([16]byte, source.Key) bool) { yield(heir, kept) },
		})
		must(t, err)
		if l.Served(heir, kept) || l.Served(reader, evicted) || l.Served(reader, kept) == lost {
			t.Errorf("the records are wrong; the log was lost: %v", lost)
		}
		must(t, os.Remove(filepath.Join(data, "access")))
	}
}
