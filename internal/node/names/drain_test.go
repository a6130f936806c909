package names

import (
	"errors"
	"testing"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// partHolder is a host that has each file of a release when asked for it alone, and never all at once.
type partHolder struct{ Host }

func (partHolder) Has(files []source.Entry) bool { return len(files) == 1 }

func (partHolder) Files(wire.Binding) []source.Entry {
	return []source.Entry{{Path: "a", Key: source.Key{Size: 1}}, {Path: "b", Key: source.Key{Size: 2}}}
}

func TestAKeeperUnderRepairDependsOnWhoeverHasAPart(t *testing.T) {
	onSite(t, 2, func(f *fleet, site []*machine) {
		config := site[0].config
		config.Data = f.t.TempDir()
		s, err := Open(config, partHolder{site[0]})
		if err != nil {
			f.t.Fatal(err)
		}
		defer s.stop()
		b := site[0].tagged("v1")[0]
		s.learn(b)
		for _, state := range []wire.CopyState{wire.CopyWhole, wire.CopyFilling, wire.CopyStalled} {
			keeper := wire.Keeper{Addr: site[1].config.Self, Copies: []wire.Copy{{Key: registry.Key(b), State: state}}}
			if len(s.dependants(registry.NewCopyIndex([]wire.Keeper{keeper}))) != 1 {
				f.t.Errorf("nothing depends on it if the only keeper's copy is in state %d", state)
			}
		}
	})
}

// A keeper says that its copy is whole until it has noticed damage.
func TestADrainDoesNotTakeTwoKeepersAtTheirWord(t *testing.T) {
	var bug error
	onSite(t, 2, func(f *fleet, site []*machine) {
		config := site[0].config
		config.Data = f.t.TempDir()
		s, err := Open(config, partHolder{site[0]})
		if err != nil {
			f.t.Fatal(err)
		}
		defer s.stop()
		b := site[0].tagged("v1")[0]
		s.learn(b)
		whole := []wire.Copy{{Key: registry.Key(b), State: wire.CopyWhole}}
		keepers := []wire.Keeper{{Addr: site[0].config.Self, Copies: whole}, {Addr: site[1].config.Self, Copies: whole}}
		if len(s.dependants(registry.NewCopyIndex(keepers))) == 0 {
			bug = errors.New("the drain passes over the release, and no keeper hashes its copy")
		}
	})
	knownissue.Expect(t, bug)
}
