package pull

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
)

func TestAFileIsReadWhateverItsStampSays(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	dir, src := t.TempDir(), newSource(t, weights, 0o644)
	src.Key.Kind = source.URL // Its stamp has the identifier, and so needs no root.
	folder, err := openExisting(dir, ".")
	check(t, err)
	defer folder.close()
	for text, right := range map[string]bool{weights: true, "?" + weights[1:]: false} {
		// This is what decay leaves, or a power cut that keeps a write and loses its times.
		check(t, os.WriteFile(filepath.Join(dir, "weights"), []byte(text), 0o644))
		info, err := os.Stat(filepath.Join(dir, "weights"))
		check(t, err)
		folder.stamp(src, "weights", info)

		if _, _, found := findStamped(t.Context(), src, dir, "weights"); found != right {
			t.Errorf("a file is not asked for: %v, and is right: %v", found, right)
		}
		if kept := folder.keep(t.Context(), src, "weights"); kept != right {
			t.Errorf("a file is kept: %v, and is right: %v", kept, right)
		}
	}
}

func TestAStampKeepsNoLinkThatAnotherDeliveryShares(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	dir, src := t.TempDir(), newSource(t, weights, 0o444)
	src.Key.Kind = source.URL // Its stamp has the identifier, and so needs no root.
	folder, err := openExisting(dir, ".")
	check(t, err)
	defer folder.close()
	for _, name := range []string{"first", "second"} {
		check(t, os.Link(src.File.Name(), filepath.Join(dir, name)))
		info, err := src.File.Stat()
		check(t, err)
		folder.stamp(src, name, info)
		if _, _, kept := findStamped(t.Context(), src, dir, name); kept != (name == "first") {
			t.Errorf("the %s link is kept: %v", name, kept)
		}
	}
}
