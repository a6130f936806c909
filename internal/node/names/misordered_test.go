package names

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// publishTwoOrders publishes a file for each of three ranks, whose paths sort in another way as a tree. It returns both lists.
func (f *fleet) publishTwoOrders(ranks []*machine) (byBytes, asTree []source.Entry) {
	byBytes = largeShards(3)
	for i, path := range []string{"model.json", "model/0", "model/1"} {
		byBytes[i].Path = path
	}
	f.publishLarge(ranks, byBytes)
	return byBytes, []source.Entry{byBytes[1], byBytes[2], byBytes[0]}
}

func TestAShareHasTheSameFilesWhereverItsListComesFrom(t *testing.T) {
	t.Parallel()
	for name, renew := range map[string]func(f *fleet, site, lost []*machine, asTree []source.Entry){
		"repair": func(f *fleet, site, lost []*machine, asTree []source.Entry) {
			for _, m := range site {
				set(m, &m.cache, asTree)
			}
		},
		"publishing the whole again": func(f *fleet, site, lost []*machine, asTree []source.Entry) {
			id, _ := source.Listing{Files: asTree}.ReleaseID()
			if _, err := lost[0].Publish(f.t.Context(), source.Target{Repo: target.Repo, Revision: "v2"}, id, asTree, func(string) {}); err != nil {
				f.t.Fatal(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			onSite(t, 7, func(f *fleet, site []*machine) {
				files, asTree := f.publishTwoOrders(site[4:])
				time.Sleep(2 * listLife)
				lost := site[6:]
				f.wipe(lost...)
				f.start(lost...)
				f.observe(site, site, false)
				renew(f, site, lost, asTree)
				time.Sleep(2 * time.Minute)
				f.wantCopies(site, files, 2)
			})
		})
	}
}

func TestAFirstStartMendsMiscountedSharesAndKeepsTheirFilesMeanwhile(t *testing.T) {
	t.Parallel()
	onSite(t, 8, func(f *fleet, site []*machine) {
		files, asTree := f.publishTwoOrders(site[5:])
		shares := site[0].liveShares(site[0].tagged("v2")[0])
		f.kill(site...)
		had := map[*machine][]source.Entry{}
		for _, m := range site {
			for i, share := range shares {
				key := registry.CopyKey(share)
				if p := m.readPromise(key); p.Files != nil {
					p.Files, had[m] = asTree, append(had[m], asTree[i])
					if err := record.At[promise](vfs.OS{}, m.promisePath(key)).Save(p); err != nil {
						t.Fatal(err)
					}
				}
			}
			set(m, &m.secure, func(ctx context.Context, wanted []source.Entry, _ func()) error {
				if !slices.Contains(had[m], wanted[0]) {
					<-ctx.Done()
				}
				return ctx.Err()
			})
		}
		for range 2 { // Nothing arrives, and a restart comes between.
			f.start(site...)
			for _, settle := range []func(){func() {}, func() { f.agree(site, site...); time.Sleep(20 * time.Second) }} {
				settle()
				for m, own := range had {
					if slices.ContainsFunc(own, func(e source.Entry) bool { return !m.Keeps(e.Key) }) {
						t.Fatalf("%s could evict %v, which the right keepers have yet to fetch", m.config.Self, own)
					}
				}
			}
			f.kill(site...)
		}
		for _, m := range site {
			set(m, &m.secure, nil)
		}
		for range 2 {
			f.boot(site...)
			time.Sleep(time.Minute)
			f.wantCopies(site, files, 2)
			for i, share := range shares {
				if m := keeping(site, files[i])[0]; m.readPromise(registry.CopyKey(share)).Files == nil {
					t.Fatalf("%s keeps %s for another share", m.config.Self, files[i].Path)
				}
			}
			f.kill(site...)
		}
	})
}

func TestAnEarlierReleasesWordCountsOnlyForAShareThatItCannotMiscount(t *testing.T) {
	share := wire.Binding{Division: "1:1,2:1", Share: 1}
	old, now := wire.KeepReply{Copy: wire.CopyWhole}, wire.KeepReply{Copy: wire.CopyWhole, InShareOrder: true}
	plain, twoOrders := []source.Entry{{Path: "config.json"}, {Path: "model/0"}}, []source.Entry{{Path: "model.json"}, {Path: "model/0"}}
	if mayMiscount(old, share, plain) || mayMiscount(now, share, twoOrders) || !mayMiscount(old, share, twoOrders) {
		t.Error("the wrong keeper is doubted")
	}
}
