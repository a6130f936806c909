package kept

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

func TestTheStandInOfAFailedConversionEndsWithItsRun(t *testing.T) {
	key := source.Key{Kind: source.SHA256, Digest: manifest.Hash{1}, Size: 1}
	cfg := Config{FS: vfs.OS{}, Data: t.TempDir(), Unsaved: []Entry{StandIn([]source.Key{key})}, Changed: func([]catalog.Copy) {}}
	table := Open(cfg)
	if table.Mend(); !table.Has(key) {
		t.Error("the file is not kept")
	}
	if cfg.Unsaved = nil; Open(cfg).Has(key) {
		t.Error("the file is still kept after a conversion has succeeded")
	}
}
