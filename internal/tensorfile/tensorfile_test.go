package tensorfile

import (
	"archive/zip"
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// samples returns the files that testdata/make.py has written, by name.
func samples(t testing.TB) map[string][]byte {
	paths, _ := filepath.Glob("testdata/*")
	files := map[string][]byte{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		files[filepath.Base(path)] = content
	}
	if delete(files, "make.py"); len(files) == 0 {
		t.Fatal("there are no samples")
	}
	return files
}

func isCut(t *testing.T, name string, content []byte) bool {
	cut, err := IsCut(name, bytes.NewReader(content), int64(len(content)))
	if err != nil {
		t.Fatalf("%s: %v", name, err)
	}
	return cut
}

func TestAFileIsCutUnlessItIsWhole(t *testing.T) {
	// Nothing shows a cut between two fields of a message.
	unseen := map[string]int{"model.onnx": 1}
	for name, content := range samples(t) {
		if isCut(t, name, content) {
			t.Errorf("%s is cut", name)
		}
		var passed []int
		for size := 8; size < len(content); size++ { // A shorter one may lack its signature.
			if !isCut(t, name, content[:size]) {
				passed = append(passed, size)
			}
		}
		if len(passed) != unseen[name] {
			t.Errorf("%s has %d bytes, and passes with %v", name, len(content), passed)
		}
	}
}

func TestAZipIsCutUnlessItHasItsEnd(t *testing.T) {
	var saved bytes.Buffer
	archive := zip.NewWriter(&saved)
	if _, err := archive.Create("archive/data.pkl"); err != nil || archive.SetComment("saved") != nil || archive.Close() != nil {
		t.Fatal("the archive was not written")
	}
	whole := saved.String()
	files := map[string]bool{whole: false, whole + whole: false, whole + "\x00\x00": false, "GGUF and more": false}
	for size := 1; size < len(whole); size++ {
		files[whole[:size]], files[whole+whole[:size]] = true, true
	}
	for file, want := range files {
		if got := isCut(t, "model.pt", []byte(file)); got != want {
			t.Errorf("that %q is cut is %v", file, got)
		}
	}
}

func TestRawValuesAreNotCut(t *testing.T) {
	random, content := rand.NewChaCha8([32]byte{}), make([]byte, 256)
	for range 10000 {
		if _, _ = random.Read(content); isCut(t, "model.bin", content) {
			t.Errorf("%x is cut", content)
		}
	}
}

func TestAFailedReadIsNoCut(t *testing.T) {
	if cut, err := IsCut("model.gguf", strings.NewReader("GGUF"), 100); cut || err == nil || errors.Is(err, errCut) {
		t.Errorf("a file that cannot be read gives %v, %v", cut, err)
	}
}

func FuzzIsCut(f *testing.F) {
	for name, content := range samples(f) {
		f.Add(name, content)
	}
	f.Fuzz(func(t *testing.T, name string, content []byte) { isCut(t, name, content) })
}
