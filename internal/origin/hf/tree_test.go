package hf

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

func TestSpellingsOfAnLFSEntry(t *testing.T) {
	digest := strings.Repeat("0a", 32)
	for _, lfs := range []string{`{"oid":"%s"}`, `{"oid":"sha256:%s","size":9}`, `{"sha256":"%s","size":9}`} {
		var listed treeEntry
		must(t, json.Unmarshal(fmt.Appendf(nil, `{"type":"file","path":"a","size":9,"lfs":`+lfs+`}`, digest), &listed))
		file, err := listed.entry()
		if err != nil || file.Key.Kind != source.SHA256 || file.Key.Digest.String() != digest || file.Key.Size != 9 {
			t.Errorf("%s: got %+v, %v", lfs, file, err)
		}
	}
}

func FuzzTreePage(f *testing.F) {
	f.Add(`[{"type":"file","path":"b/c","size":1,"oid":"` + strings.Repeat("c", 40) + `"},` +
		`{"type":"file","path":"a","size":9,"lfs":{"oid":"` + strings.Repeat("0a", 32) + `","size":9}}]`)
	f.Add(`[{"type":"file","lfs":{}},null]`)
	f.Fuzz(func(t *testing.T, text string) {
		var entries []treeEntry
		list := fileList{entered: map[string]bool{}}
		if json.Unmarshal([]byte(text), &entries) != nil || list.add(entries) != nil {
			return
		}
		files, _ := source.Fit(list.files)
		for _, file := range files {
			if !file.Key.Valid() || manifest.CheckPath(file.Path) != nil {
				t.Errorf("accepted %+v", file)
			}
		}
	})
}
