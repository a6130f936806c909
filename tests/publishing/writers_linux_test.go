package publishing

import (
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestWeightsAndIndexesThatHaveAWriterAreNotPublished(t *testing.T) {
	f := start(t, 2, 0)
	n := f.here[0]
	files := sharded(shardIndex, firstShard, secondShard)
	files["optimizer.pt"], files["train.log"] = []byte("moments"), []byte("loss")
	folder := f.write(files)
	open := func(path string) *os.File {
		file, err := os.OpenFile(filepath.Join(folder, path), os.O_RDWR, 0)
		f.Must(err)
		return file
	}
	for path, what := range map[string]string{
		shardIndex: folder + " --part 1/2", "optimizer.pt": folder, firstShard: filepath.Join(folder, firstShard),
	} {
		file := open(path)
		f.refused(invalid, n, "publish "+what+" team/policy@v1", filepath.Base(path), "for writing")
		f.Must(file.Close())
	}
	file := open(secondShard)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_WRITE, unix.MAP_SHARED)
	f.Must(err)
	f.Must(file.Close())
	f.refused(invalid, n, "publish "+folder+" team/policy@v1", secondShard, "for writing")
	f.Must(unix.Munmap(mapping))

	log := open("train.log")
	defer log.Close()
	f.kettle(0, n, "publish", folder, "team/policy@v1")
}

// unfilled returns a folder whose weights have only their header. The word sets it apart.
func (f *fleet) unfilled(word string, extend func(file *os.File, size int64) error) string {
	const header, size = `{"w":{"dtype":"U8","shape":[1048576],"data_offsets":[0,1048576]}}`, 1 << 20
	written := append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...)
	folder := f.write(map[string][]byte{"model.safetensors": written, "config.json": []byte(word)})
	file, err := os.OpenFile(filepath.Join(folder, "model.safetensors"), os.O_RDWR, 0)
	f.Must(err)
	f.Must(extend(file, int64(len(written)+size)))
	_, err = io.Copy(io.Discard, file) // Preallocated blocks then pass for data.
	f.Must(err)
	f.Must(file.Close())
	return folder
}

func TestAStepThatLacksItsWeightsRetiresNoWholeOne(t *testing.T) {
	f := start(t, 2, 0)
	n := f.here[0]
	preallocate := func(file *os.File, size int64) error { return unix.Fallocate(int(file.Fd()), 0, 0, size) }
	step := func(folder, tag, says string, left ...string) {
		t.Helper()
		if said := f.kettle(0, n, "publish", folder, "team/policy@"+tag, "--keep", "1").Stderr; !strings.Contains(said, says) {
			t.Errorf("%s does not say %q:\n%s", tag, says, said)
		}
		f.wantTags(n, left...)
	}
	f.publish(n, "one", "team/policy@v1")

	hollow, rest := f.unfilled("v2", preallocate), f.write(map[string][]byte{"notes": nil})
	for _, wait := range []func() cluster.Result{startPart(n, rest, "1/2", "--keep", "1"), startPart(f.here[1], hollow, "2/2", "--keep", "1")} {
		if r := wait(); r.Code != 0 || !strings.Contains(r.Stderr, "has retired nothing, since team/policy@v2 has weights with holes") {
			t.Fatalf("a part ends with %+v", r)
		}
	}
	step(f.unfilled("v3", (*os.File).Truncate), "v3", "has spared v1", "v1", "v3")
	step(f.write(checkpoint("four")), "v4", "Unpublished v3 and v1", "v4")

	begun := func(word string) string {
		return f.write(map[string][]byte{"config.json": []byte(word), "training_args.bin": []byte("rate")})
	}
	step(begun("v5"), "v5", "has retired nothing, since team/policy@v5 has no weights", "v4", "v5")
	step(begun("v6"), "v6", "has spared v4", "v4", "v6")

	const start, end = "PK\x03\x04 tensors", "PK\x05\x06\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	torch := func(last string) string {
		return f.write(map[string][]byte{"a.pt": []byte(start + end), "b.pt": []byte(last)})
	}
	step(torch(start+end), "v7", "Unpublished v6 and v4", "v7")
	step(torch(start), "v8", "has retired nothing, since team/policy@v8 has weights with holes, or", "v7", "v8")
	step(torch(""), "v9", "has spared v7", "v7", "v9")

	gguf, err := os.ReadFile("../../internal/tensorfile/testdata/model.gguf")
	f.Must(err)
	step(f.write(map[string][]byte{"model.gguf": gguf}), "v10", "Unpublished v9 and v7", "v10")
	step(f.write(map[string][]byte{"model.gguf": gguf[:len(gguf)-1]}), "v11", "has retired nothing", "v10", "v11")
}

func TestZerosOnTmpfsRetireNoStepWithoutThem(t *testing.T) {
	f := start(t, 2, 0)
	n := f.here[0]
	folder, err := os.MkdirTemp("/dev/shm", "kettle-test-")
	f.Must(err)
	defer os.RemoveAll(folder)
	step := func(tag string, filled int, says string, left ...string) {
		t.Helper()
		weights := make([]byte, 1<<20)
		copy(weights, strings.Repeat(tag, filled/len(tag)))
		f.Must(os.WriteFile(filepath.Join(folder, "model.bin"), weights, 0o644))
		if said := f.kettle(0, n, "publish", folder, "team/policy@"+tag, "--keep", "1").Stderr; !strings.Contains(said, says) {
			t.Errorf("%s does not say %q:\n%s", tag, says, said)
		}
		f.wantTags(n, left...)
	}
	step("v1", 1<<20, "", "v1")
	step("v2", 1<<18, "has retired nothing, since team/policy@v2 has weights with pages of zeros", "v1", "v2")
	step("v3", 1<<18, "has spared v1", "v1", "v3")
	step("v4", 1<<20, "Unpublished v3 and v1", "v4")
}
