//go:build experiment

package keepers_test

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/evict"
	"github.com/kettle-swarm/kettle/internal/source"
)

// A site whose nodes all hold the same files makes room, again and again, for a
// release that they all pull. The disks hold 10 releases of 30 shards.
const nodes, shards, capacity, releases = 600, 30, 10, 40

type holders map[source.Key][]uint64

// keeps reports whether a node is told to keep a file.
type keeps func(h holders, node uint64, key source.Key) bool

func byRank(h holders, node uint64, key source.Key) bool {
	return node == slices.MinFunc(h[key], func(a, b uint64) int { return cmp.Compare(evict.Rank(a, key), evict.Rank(b, key)) })
}

// churn returns how many files the site still has, and the most that any node
// had to give up of the newest releases.
func churn(keep keeps) (survivors, displaced int) {
	held, disks := holders{}, make([][]evict.File, nodes)
	for release := range releases {
		for node := range uint64(nodes) {
			files := disks[node]
			if release >= capacity {
				for i := range files {
					files[i].Kept = keep(held, node, files[i].Key)
				}
				chosen, _ := evict.Choose(files, evict.Room{Quota: shards})
				for _, f := range chosen {
					files = slices.DeleteFunc(files, func(other evict.File) bool { return other.Key == f.Key })
					if held[f.Key] = slices.DeleteFunc(held[f.Key], func(n uint64) bool { return n == node }); len(held[f.Key]) == 0 {
						delete(held, f.Key)
					}
				}
			}
			for shard := range shards {
				f := file(-release*shards-shard, 1)
				files, held[f.Key] = append(files, f), append(held[f.Key], node)
			}
			disks[node] = files
		}
	}
	recent := file(-(releases-capacity)*shards, 1).Used
	for _, files := range disks {
		old := slices.DeleteFunc(files, func(f evict.File) bool { return !f.Used.Before(recent) })
		displaced = max(displaced, len(old))
	}
	return len(held), displaced
}

func TestKeeperRules(t *testing.T) {
	if testing.Short() {
		t.Skip()
	}
	for name, keep := range map[string]keeps{
		"nobody keeps":      func(holders, uint64, source.Key) bool { return false },
		"last to ask keeps": func(h holders, _ uint64, key source.Key) bool { return len(h[key]) == 1 },
		"lowest rank keeps": byRank,
	} {
		survivors, displaced := churn(keep)
		t.Logf("%s: %d of %d files survive; the worst node lost %d recent ones", name, survivors, releases*shards, displaced)
	}
}
func file(age int, size int64) evict.File {
	key := source.Key{Kind: source.SHA256, Digest: sha256.Sum256(fmt.Append(nil, age)), Size: size}
	return evict.File{Key: key, Used: time.Unix(1e6-int64(age), 0), Frees: size}
}
