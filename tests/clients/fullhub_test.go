package clients

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

const (
	goodToken = "hf_good"
	// uploads is the repository that clients write to.
	uploads = "me/uploads"
)

// fullHub adds to the lab's hub the parts of the API that are not about downloads. It has no Xet store, so a client
// must not act on the Xet hashes that it is shown.
//
// The lab's hub can serve only content that it has generated. So an upload is accepted only if it is byte for byte one
// of the model's files, which also shows that it has arrived intact.
type fullHub struct {
	*hub.Hub
	url string

	mu       sync.Mutex
	received map[string]bool // the SHA-256 of each LFS upload
	files    []hub.File      // of the repository uploads
}

func startFullHub(c *cluster.Cluster) *fullHub {
	// JavaScript cannot download an empty file from the lab's hub, which refuses a range of one.
	files := slices.DeleteFunc(slices.Clone(model.Files), func(f hub.File) bool { return f.Size == 0 })
	described := hub.Repo{Name: model.Name, Files: files}
	described.Info = map[string]any{
		"_id": "65f0", "tags": []string{"safetensors", "base_model:mistralai/Mistral-7B"}, "pipeline_tag": "fill-mask",
		"library_name": "transformers", "lastModified": "2025-01-02T03:04:05.000Z", "downloads": 7, "likes": 1,
		"cardData": map[string]string{"license": "mit"},
	}
	lab, err := hub.Start(hub.Config{Sites: []hub.Site{{Name: cluster.Site}}, Repos: []hub.Repo{
		described,
		{Name: "datasets/org/data", Files: files},
		{Name: "kernels/org/kernel", Files: files},
		{Name: "org/private", Files: files, Access: hub.Private, Tokens: []string{goodToken}},
		{Name: "org/gated", Files: files, Access: hub.Gated, Tokens: []string{goodToken}},
		{Name: uploads, Files: files[:1]},
	}})
	c.Must(err)
	c.Cleanup(lab.Close)
	h := &fullHub{Hub: lab, received: map[string]bool{}, files: slices.Clone(files[:1])}

	behind, err := url.Parse(lab.URL(cluster.Site))
	c.Must(err)
	mux := http.NewServeMux()
	mux.Handle("/", httputil.NewSingleHostReverseProxy(behind))
	for pattern, answer := range h.routes() {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			h.mu.Lock()
			defer h.mu.Unlock()
			if r.Method == http.MethodPost && r.Header.Get("Authorization") != "Bearer "+goodToken {
				http.Error(w, "Invalid username or password.", http.StatusUnauthorized)
			} else if value := answer(r); value == nil {
				http.Error(w, "The upload is not one of the model's files.", http.StatusBadRequest)
			} else {
				w.Header().Set("Content-Type", "application/json")
				json.NewEncoder(w).Encode(value)
			}
		})
	}
	server := httptest.NewServer(mux)
	c.Cleanup(server.Close)
	h.url = strings.Replace(server.URL, "127.0.0.1", "localhost", 1) // Python tells a hub from its CDN by the host.
	return h
}

type object = map[string]any

func (h *fullHub) routes() map[string]func(*http.Request) any {
	head := func(repo string) string {
		versions := h.Versions(repo, hub.DefaultBranch)
		return versions[len(versions)-1].Commit
	}
	refs := func(repo string) func(*http.Request) any {
		return func(*http.Request) any {
			main := object{"name": "main", "ref": "refs/heads/main", "targetCommit": head(repo)}
			return object{"branches": []any{main}, "tags": []any{}, "converts": []any{}}
		}
	}
	return map[string]func(*http.Request) any{
		"GET /api/whoami-v2": func(r *http.Request) any {
			return object{"name": r.Header.Get("Authorization"), "type": "user", "auth": object{}}
		},
		"GET /api/organizations/org/overview": func(*http.Request) any { return object{"name": "org"} },
		"GET /api/models/org/model/refs":      refs(model.Name),
		"GET /api/kernels/org/kernel/refs":    refs("kernels/org/kernel"),
		"GET /api/models/org/model/commits/{revision}": func(*http.Request) any {
			return []object{{"id": head(model.Name), "title": "t", "message": "", "authors": []any{}, "date": "2025-01-02T03:04:05.000Z"}}
		},
		"GET /api/models": func(*http.Request) any { return []object{{"id": model.Name}} },
		"POST /api/repos/create": func(*http.Request) any {
			return object{"url": h.url + "/" + uploads}
		},
		"POST /api/models/" + uploads + "/preupload/main":  h.preupload,
		"POST /" + uploads + ".git/info/lfs/objects/batch": h.batch,
		"PUT /lfs/{oid}": func(r *http.Request) any {
			content, _ := io.ReadAll(r.Body)
			h.received[fmt.Sprintf("%x", sha256.Sum256(content))] = true
			return object{}
		},
		"POST /api/models/" + uploads + "/commit/main": h.commit,
	}
}

func (h *fullHub) preupload(r *http.Request) any {
	var asked struct{ Files []object }
	json.NewDecoder(r.Body).Decode(&asked)
	for _, file := range asked.Files {
		file["shouldIgnore"] = false
		file["uploadMode"] = "regular"
		if size, _ := file["size"].(float64); size > 1<<20 {
			file["uploadMode"] = "lfs"
		}
	}
	return object{"files": asked.Files}
}

func (h *fullHub) batch(r *http.Request) any {
	var asked struct{ Objects []object }
	json.NewDecoder(r.Body).Decode(&asked)
	for _, o := range asked.Objects {
		o["actions"] = object{"upload": object{"href": fmt.Sprint(h.url, "/lfs/", o["oid"])}}
	}
	return object{"transfer": "basic", "objects": asked.Objects}
}

func (h *fullHub) commit(r *http.Request) any {
	for lines := json.NewDecoder(r.Body); lines.More(); {
		var line struct {
			Key   string
			Value struct {
				Path, OID string
				Content   []byte
			}
		}
		if lines.Decode(&line) != nil || line.Key == "lfsFile" && !h.received[line.Value.OID] {
			return nil
		} else if line.Key == "header" {
			continue
		}
		if line.Key == "file" {
			line.Value.OID = fmt.Sprintf("%x", sha256.Sum256(line.Value.Content))
		}
		file, ok := h.original(line.Value.OID)
		if !ok {
			return nil
		}
		file.Path = line.Value.Path
		h.files = append(h.files, file)
	}
	release, err := h.Commit(uploads, hub.DefaultBranch, h.files)
	if err != nil {
		return nil
	}
	return object{"commitOid": release.Commit, "commitUrl": h.url + "/" + uploads + "/commit/" + release.Commit}
}

// original returns the model's file with a digest, in a form that has the same content under any name.
func (h *fullHub) original(digest string) (hub.File, bool) {
	for _, entry := range h.Versions(model.Name, hub.DefaultBranch)[0].Files {
		if entry.SHA256 == digest {
			file := model.Files[slices.IndexFunc(model.Files, func(f hub.File) bool { return f.Path == entry.Path })]
			file.Content = model.Name + "/" + file.Path
			return file, true
		}
	}
	return hub.File{}, false
}
