//go:build audit

package audit

import (
	"crypto/sha1"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const (
	kib = 1 << 10
	mib = 1 << 20

	repo       = "audit/model"
	originRate = 3 * mib
)

// release is the content of one commit, by path. Files named *.json are plain git
// files, and the rest are behind redirects.
type release map[string][]byte

func newRelease(rng *rand.Rand, sizes map[string]int) release {
	r := release{}
	for name, size := range sizes {
		r[name] = make([]byte, size)
		_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, rng.Uint64()))).Read(r[name])
	}
	return r
}

func (r release) size() (n int) {
	for _, data := range r {
		n += len(data)
	}
	return n
}

// response is what the hub is about to send. A fault may change it.
type response struct {
	file       string // empty for a lookup
	status     int    // if set, sent in place of the answer
	page       bool   // a web page is sent as 200
	from, to   int    // the bytes to send
	whole      bool   // they are sent as 200
	cutAfter   int    // if positive, the body ends after so many bytes
	stall      bool   // instead of ending there, it hangs
	flip       int    // if positive, the offset of a byte to spoil
	drop, hang bool   // the connection is closed, or left open, with no answer
}

// hub is one site's view of the origin. It counts every byte that it writes.
type hub struct {
	*httptest.Server
	files  release
	commit string
	fault  atomic.Pointer[func(*response)]

	mu   sync.Mutex
	rate int
	next time.Time
	sent map[string]int
	// orphaned counts the bytes of responses that broke off while a daemon was being ended.
	orphaned map[string]int
	// endings goes up just before and just after each time that one is.
	endings atomic.Int64
}

func newHub(t *testing.T, files release) *hub {
	h := &hub{files: files, commit: strings.Repeat("c0ffee42", 5), rate: originRate, sent: map[string]int{}, orphaned: map[string]int{}}
	h.Server = httptest.NewServer(h)
	t.Cleanup(func() { h.CloseClientConnections(); h.Close() })
	h.heal()
	return h
}

func (h *hub) spoil(fault func(*response)) { h.fault.Store(&fault) }
func (h *hub) heal()                       { h.spoil(func(*response) {}) }

// bytes returns what has been sent of a file, or of all if name is empty.
func (h *hub) bytes(name string) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.sent[name]
}

func (h *hub) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	name, answer := path.Base(r.URL.Path), response{}
	data, isFile := h.files[name]
	redirect := strings.Contains(r.URL.Path, "/resolve/") && !strings.HasSuffix(name, ".json")
	if isFile && !redirect {
		answer = response{file: name, to: len(data), whole: true}
		if n, _ := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &answer.from, &answer.to); n > 0 {
			answer.to, answer.whole = min(answer.to+1, len(data)), false
		}
	}
	(*h.fault.Load())(&answer)
	switch {
	case answer.hang:
		<-r.Context().Done()
	case answer.drop:
		panic(http.ErrAbortHandler)
	case answer.status != 0:
		w.Header().Set("Retry-After", "1")
		w.WriteHeader(answer.status)
	case answer.page:
		w.Header().Set("Content-Type", "text/html")
		fmt.Fprint(w, "<html>Back soon</html>")
	case strings.Contains(r.URL.Path, "/revision/"):
		_ = json.NewEncoder(w).Encode(map[string]any{"sha": h.commit, "private": false})
	case strings.Contains(r.URL.Path, "/tree/"):
		_ = json.NewEncoder(w).Encode(h.tree())
	case !isFile:
		http.NotFound(w, r)
	case redirect:
		w.Header().Set("X-Linked-Etag", fmt.Sprintf(`"%x"`, sha256.Sum256(data)))
		http.Redirect(w, r, "/cdn/"+name, http.StatusFound)
	default:
		h.send(w, r, answer)
	}
}

func (h *hub) tree() (entries []map[string]any) {
	for name, data := range h.files {
		oid := sha1.Sum(append(fmt.Appendf(nil, "blob %d\x00", len(data)), data...))
		entry := map[string]any{"type": "file", "path": name, "size": len(data), "oid": fmt.Sprintf("%x", oid)}
		if !strings.HasSuffix(name, ".json") {
			entry["lfs"] = map[string]any{"oid": fmt.Sprintf("%x", sha256.Sum256(data)), "size": len(data)}
		}
		entries = append(entries, entry)
	}
	return entries
}

func (h *hub) send(w http.ResponseWriter, r *http.Request, a response) {
	data, sent, endings := h.files[a.file], 0, h.endings.Load()
	defer func() {
		if sent < a.to-a.from && h.endings.Load() > endings {
			h.mu.Lock()
			defer h.mu.Unlock()
			h.orphaned[a.file] += sent
		}
	}()
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.Itoa(a.to-a.from))
	w.Header().Set("ETag", `"`+h.commit+`"`)
	if !a.whole {
		w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", a.from, a.to-1, len(data)))
		w.WriteHeader(http.StatusPartialContent)
	}
	for at := a.from; at < a.to && r.Method == http.MethodGet; at += 16 * kib {
		if (a.cutAfter > 0 || a.stall) && at-a.from >= a.cutAfter {
			if a.stall {
				w.(http.Flusher).Flush()
				<-r.Context().Done()
			}
			panic(http.ErrAbortHandler)
		}
		chunk := append([]byte(nil), data[at:min(at+16*kib, a.to)]...)
		if i := a.flip - at; a.flip > 0 && i >= 0 && i < len(chunk) {
			chunk[i] ^= 4
		}
		if h.pace(len(chunk)); r.Context().Err() != nil {
			return
		}
		n, _ := w.Write(chunk)
		h.mu.Lock()
		h.sent[a.file] += n
		h.sent[""] += n
		h.mu.Unlock()
		sent += n
		w.(http.Flusher).Flush()
	}
}

// pace waits for the link to have room for n bytes.
func (h *hub) pace(n int) {
	h.mu.Lock()
	if idle := time.Now().Add(-10 * time.Millisecond); h.next.Before(idle) {
		h.next = idle
	}
	h.next = h.next.Add(time.Duration(n) * time.Second / time.Duration(h.rate))
	turn := h.next
	h.mu.Unlock()
	time.Sleep(time.Until(turn))
}
