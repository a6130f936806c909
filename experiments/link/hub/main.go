package main

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path"
	"strings"
	"sync"
)

func main() {
	dir := os.Args[1]
	es, _ := os.ReadDir(dir)
	tree := make([]any, len(es))
	sib := []any{}
	var wg sync.WaitGroup
	var sums sync.Map
	c := strings.Repeat("a", 40)
	for i, e := range es {
		sib = append(sib, map[string]any{"rfilename": e.Name()})
		wg.Go(func() {
			f, _ := os.Open(dir + "/" + e.Name())
			h := sha256.New()
			n, _ := io.Copy(h, f)
			s := fmt.Sprintf("%x", h.Sum(nil))
			sums.Store(e.Name(), s)
			tree[i] = map[string]any{"type": "file", "path": e.Name(), "size": n, "oid": s[:40], "lfs": map[string]any{"oid": s, "size": n}}
		})
	}
	wg.Wait()
	http.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		p := r.URL.Path
		switch {
		case strings.Contains(p, "/tree/"):
			w.Header().Set("Content-Type", "application/json")
			json.NewEncoder(w).Encode(tree)
		case strings.HasPrefix(p, "/api/"):
			w.Header().Set("Content-Type", "application/json")
			json.NewEncoder(w).Encode(map[string]any{"sha": c, "private": false, "siblings": sib, "_id": "1", "id": "o/m"})
		default:
			s, ok := sums.Load(path.Base(p))
			if ok {
				w.Header().Set("ETag", fmt.Sprintf("%q", s))
				w.Header().Set("X-Repo-Commit", c)
				http.ServeFile(w, r, dir+"/"+path.Base(p))
			}
		}
	})
	if len(os.Args) > 2 {
		log.Fatal(http.ListenAndServeTLS("127.0.0.1:8080", os.Args[2], os.Args[3], nil))
	}
	log.Fatal(http.ListenAndServe("127.0.0.1:8080", nil))
}
