package publishing

import (
	"encoding/binary"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

const (
	shardIndex  = "unet/model.safetensors.index.json"
	firstShard  = "unet/model-1.safetensors"
	secondShard = "unet/model-2.safetensors"
)

// sharded returns some files of a checkpoint that has an index and two shards.
func sharded(paths ...string) map[string][]byte {
	const header = `{"w":{"dtype":"U8","shape":[4],"data_offsets":[0,4]}}`
	files := map[string][]byte{}
	for _, path := range paths {
		files[path] = append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header+"data"...)
		if path == shardIndex {
			files[path] = []byte(`{"weight_map":{"a":"model-1.safetensors","b":"model-2.safetensors"}}`)
		}
	}
	return files
}

func TestAnUnfinishedCheckpointIsNotPublishedAndRetiresNothing(t *testing.T) {
	f := start(t, 2, 0)
	n := f.here[0]
	f.kettle(0, n, "publish", f.write(sharded(shardIndex, firstShard, secondShard)), "team/policy@v1")
	for _, cut := range []struct {
		path string
		size int
	}{{secondShard, 0}, {secondShard, 20}, {secondShard, 63}, {shardIndex, 20}} {
		files := sharded(shardIndex, firstShard, secondShard)
		files[cut.path] = files[cut.path][:cut.size]
		f.refused(invalid, n, "publish "+f.write(files)+" team/policy@v2 --keep 1", cut.path, "cut short")
	}
	lacking := f.write(sharded(shardIndex, firstShard))
	f.refused(invalid, n, "publish "+lacking+" team/policy@v2 --keep 1", secondShard, "missing")
	f.wantTags(n, "v1")
	f.kettle(0, n, "publish", lacking, "team/policy@v2", "--exclude", secondShard)
}

func TestPartsAreNotPublishedIfNoneHasAShardThatAnIndexNames(t *testing.T) {
	f := start(t, 2, 0)
	publish := func(want int, files map[string][]byte) {
		t.Helper()
		folder := f.write(files)
		for _, wait := range []func() cluster.Result{
			startPart(f.here[0], folder, "1/2", "--exclude", secondShard), startPart(f.here[1], folder, "2/2", "--include", secondShard),
		} {
			if r := wait(); r.Code != want || want != 0 && !strings.Contains(r.Stderr, secondShard) {
				t.Fatalf("a part ends with %+v", r)
			}
		}
	}
	publish(invalid, sharded(shardIndex, firstShard))
	f.refused(notFound, f.here[0], "tags team/policy")
	publish(0, sharded(shardIndex, firstShard, secondShard))
}

// The folders in the next tests are as transformers leaves them.

func TestASaveThatHasNotYetWrittenItsIndexIsNotPublished(t *testing.T) {
	const first, second = "unet/model-00001-of-00002.safetensors", "unet/model-00002-of-00002.safetensors"
	f := start(t, 2, 0)
	n := f.here[0]
	f.kettle(0, n, "publish", f.write(sharded(first, second)), "team/policy@v1")
	halfway := f.write(sharded(first))
	f.refused(invalid, n, "publish "+halfway+" team/policy@v2 --keep 1", second, "missing")
	f.refused(invalid, n, "publish "+f.write(sharded("config.json", ".tmpUa3jok"))+" team/policy@v2 --keep 1", ".tmpUa3jok", "unfinished")
	for _, wait := range []func() cluster.Result{startPart(n, halfway, "1/2"), startPart(f.here[1], f.write(sharded("config.json")), "2/2")} {
		if r := wait(); r.Code != invalid || !strings.Contains(r.Stderr, second) {
			t.Fatalf("a part ends with %+v", r)
		}
	}
	f.wantTags(n, "v1")
	f.kettle(0, n, "publish", halfway, "team/policy@excluded", "--exclude", second)
	f.kettle(0, n, "publish", f.write(sharded("m-00000-of-00002.safetensors", "m-00001-of-00002.safetensors")), "team/policy@from-zero")
	f.kettle(0, n, "publish", f.write(sharded(shardIndex, firstShard, secondShard, first)), "team/policy@indexed")
}

func TestALeftoverIndexIsPublishedOnlyBesideTheSameModelInAnotherForm(t *testing.T) {
	f := start(t, 2, 0)
	n := f.here[0]
	f.kettle(0, n, "publish", f.write(sharded(shardIndex, "unet/model.safetensors")), "team/policy@resaved")
	f.kettle(0, n, "publish", f.write(sharded(shardIndex, "unet/model.fp16.safetensors")), "team/policy@variant")
	converted := sharded(shardIndex, firstShard, secondShard)
	converted["unet/pytorch_model.bin.index.json"] = []byte(`{"weight_map":{"a":"pytorch_model-1.bin"}}`)
	f.kettle(0, n, "publish", f.write(converted), "team/policy@converted")
	for _, others := range [][]string{
		nil, {"model.safetensors"}, {"unet/optimizer.safetensors"}, {"unet/model-3.safetensors"}, {"unet/model.safetensors", firstShard},
	} {
		f.refused(invalid, n, "publish "+f.write(sharded(append(others, shardIndex)...))+" team/policy@v2", "an index names", "missing")
	}
}

func TestAllShardsOfAPretrainedModelAreNotPublishedWithoutTheirIndex(t *testing.T) {
	const config, first, second = "unet/config.json", "unet/model-00001-of-00002.safetensors", "unet/model-00002-of-00002.safetensors"
	f := start(t, 2, 0)
	n := f.here[0]
	unindexed := f.write(sharded(config, first, second))
	f.kettle(0, n, "publish", unindexed, "team/policy@excluded", "--exclude", shardIndex)
	f.refused(invalid, n, "publish "+unindexed+" team/policy@v2 --keep 1", shardIndex, "missing")
	inParts := func(want int, files map[string][]byte) {
		t.Helper()
		for _, wait := range []func() cluster.Result{startPart(n, f.write(files), "1/2"), startPart(f.here[1], f.write(sharded(second)), "2/2")} {
			if r := wait(); r.Code != want || want != 0 && !strings.Contains(r.Stderr, shardIndex) {
				t.Fatalf("a part ends with %+v", r)
			}
		}
	}
	files := sharded(config, first)
	inParts(invalid, files)
	f.wantTags(n, "excluded")
	files[shardIndex] = []byte(`{"weight_map":{"a":"model-00001-of-00002.safetensors","b":"model-00002-of-00002.safetensors"}}`)
	inParts(0, files)
}

func TestPartsThatAreSingleFilesAreCheckedAsAFolder(t *testing.T) {
	f := start(t, 2, 0)
	folder := f.write(sharded(shardIndex, firstShard, ".tmpUa3jok"))
	for _, wait := range []func() cluster.Result{
		startPart(f.here[0], filepath.Join(folder, shardIndex), "1/2"), startPart(f.here[1], filepath.Join(folder, firstShard), "2/2"),
	} {
		if r := wait(); r.Code != invalid || !strings.Contains(r.Stderr, filepath.Base(secondShard)) {
			t.Fatalf("a part ends with %+v", r)
		}
	}
	f.refused(invalid, f.here[0], "publish "+filepath.Join(folder, ".tmpUa3jok")+" team/policy@v2 --part 1/2", "unfinished")
	f.kettle(0, f.here[0], "publish", filepath.Join(folder, shardIndex), "team/policy@index")
}
