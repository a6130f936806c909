package local

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

func TestASuspendedCallersLinksAreWaitedForOnce(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		suspended, other, began := newHandoff(data, "/cache"), newHandoff(data, "/cache"), time.Now()
		for size := range int64(3) {
			key := source.Key{Kind: source.SHA256, Size: size}
			if err := os.WriteFile(filepath.Join(data, suspended.name, suspended.linkName(key)), nil, 0o444); err != nil {
				t.Fatal(err)
			}
			other.awaitOthers(t.Context(), key)
		}
		if waited := time.Since(began).Round(time.Second); waited != 15*time.Second {
			t.Errorf("the other caller waited for %v", waited)
		}
	})
}
