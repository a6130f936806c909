package manifest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
)

func FuzzDecode(f *testing.F) {
	release, _ := NewRelease([]ReleaseFile{inventFile(40 << 20).At("a/b"), inventFile(0).At("a-b"), inventFile(1).At("a.b")})
	for _, m := range []Manifest{inventFile(0), inventFile(1), inventFile(600_000), release} {
		f.Add(m.Encode())
		f.Add(m.Encode("https://example.com/"))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, webseeds, err := Decode(data)
		if err != nil {
			if strings.ContainsAny(err.Error(), "\n\x1b") {
				t.Fatalf("the error is not one plain line: %q", err)
			}
			return
		}
		// Whatever is accepted must be something that the constructors make too.
		switch decoded := m.(type) {
		case File:
			m, err = NewFile(decoded.Size, decoded.SHA256, decoded.Pieces)
		case Release:
			m, err = NewRelease(decoded.Files)
		}
		same(t, err, nil)
		same(t, m.Encode(webseeds...), data)
		info := data[len("d4:info"):bytes.LastIndex(m.Encode(), []byte("12:piece layersd"))]
		same(t, m.ID(), Hash(sha256.Sum256(info)))
	})
}

func TestDecodeKeepsNothingOfItsInput(t *testing.T) {
	want := inventFile(600_000)
	data := want.Encode("http://a/")
	got, webseeds, _ := Decode(data)
	clear(data)
	same(t, got, want)
	same(t, webseeds, []string{"http://a/"})
}

func TestHostileInputCostsLittleMemory(t *testing.T) {
	shared, huge := Release{}, inventFile(64<<30).At("")
	for i := range 5000 {
		huge.Path = fmt.Sprintf("%04d", i)
		shared.Files = append(shared.Files, huge)
	}
	const start = "d4:infod9:file treed"
	for name, c := range map[string]struct {
		data  []byte
		valid bool
	}{
		"a huge string":          {data: []byte(start + "4000000000000:")},
		"deep folders":           {data: []byte(start + strings.Repeat("1:ad", 1<<18))},
		"a huge file":            {data: bytes.Replace(inventFile(1).Encode(), []byte("i1e"), []byte("i4000000000000e"), 1)},
		"one layer, many owners": {data: shared.Encode(), valid: true},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _, err := Decode(c.data)
		runtime.ReadMemStats(&after)
		same(t, err == nil, c.valid)
		if used := after.TotalAlloc - before.TotalAlloc; used > uint64(64<<10+32*len(c.data)) {
			t.Errorf("%s: %d bytes of input took %d of memory", name, len(c.data), used)
		}
	}
}

func TestDecodeBoundsTheSumOfPaths(t *testing.T) {
	// Each entry of 20 bytes stands for a path of over 1000.
	folder := strings.Repeat("250:"+strings.Repeat("x", 250)+"d", 4)
	_, _, err := Decode([]byte("d4:infod9:file treed" + folder + strings.Repeat("1:ad0:d6:lengthi0eee", 70_000)))
	if err == nil || !strings.Contains(err.Error(), "paths add up") {
		t.Fatalf("got %v, want the limit on paths", err)
	}
}

func TestReadStopsOnAnEndlessStream(t *testing.T) {
	if _, _, err := Read(rand.NewChaCha8([32]byte{})); err == nil || !strings.Contains(err.Error(), "longer than") {
		t.Fatalf("got %v, want the limit on length", err)
	}
}
