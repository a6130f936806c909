//go:build linux

package addresses

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

type connectionKey struct{}

// countingWriter counts the bytes of a body.
type countingWriter struct {
	http.ResponseWriter
	sent *atomic.Int64
}

func (w countingWriter) Write(p []byte) (int, error) {
	n, err := w.ResponseWriter.Write(p)
	w.sent.Add(int64(n))
	return n, err
}

// pullFromMirrors has three machines pull one URL at once, and then one of them again. Two servers answer for it, with one ETag
// and a date each, and pick chooses between them. It returns how many copies they had sent after each of the two steps.
func pullFromMirrors(t *testing.T, pick func(*http.Request) int64) (together, inAll float64) {
	content := make([]byte, 48<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	var sent, connections atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"v1"`)
		http.ServeContent(countingWriter{w, &sent}, r, "", time.Unix(1e9+pick(r)%2*60, 0), bytes.NewReader(content))
	}))
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, connections.Add(1))
	}
	server.Start()
	t.Cleanup(server.Close)
	nodes := cluster.New(t, 0).Serve(3)
	pullOn := func(nodes []*cluster.Node) float64 {
		var pulls []func() cluster.Result
		for _, n := range nodes {
			pulls = append(pulls, n.Start("kettle", "pull", "--data", n.Data, server.URL+"/model.bin"))
		}
		for _, wait := range pulls {
			r := wait()
			if got, _ := os.ReadFile(r.Stdout); r.Code != 0 || !bytes.Equal(got, content) {
				t.Errorf("a pull gave %d bytes, and ended with %+v", len(got), r)
			}
		}
		return float64(sent.Load()) / float64(len(content))
	}
	together, inAll = pullOn(nodes), pullOn(nodes[2:])
	t.Logf("%.2f copies for three pulls, and %.2f with a fourth", together, inAll)
	return together, inAll
}

func TestServersThatAnswerInTurnWithADateEachCostOneCopy(t *testing.T) {
	var requests atomic.Int64
	if _, copies := pullFromMirrors(t, func(*http.Request) int64 { return requests.Add(1) }); copies > 1.05 {
		t.Errorf("the origin sent %.2f copies", copies)
	}
}

func TestServersWithADateEachFailNoPull(t *testing.T) {
	var machines sync.Map
	var seen atomic.Int64
	for name, pick := range map[string]func(*http.Request) int64{
		"at random":     func(*http.Request) int64 { return rand.Int64() },
		"by connection": func(r *http.Request) int64 { return r.Context().Value(connectionKey{}).(int64) },
		"by machine": func(r *http.Request) int64 {
			host, _, _ := net.SplitHostPort(r.RemoteAddr)
			number, _ := machines.LoadOrStore(host, sync.OnceValue(func() int64 { return seen.Add(1) }))
			return number.(func() int64)()
		},
	} {
		t.Run(name, func(t *testing.T) { pullFromMirrors(t, pick) })
	}
}

func TestAURLWhoseLookupsMeetAnotherDateThanItsReadsCostsOneCopy(t *testing.T) {
	_, copies := pullFromMirrors(t, func(r *http.Request) int64 {
		reads := r.Header.Get("If-Match") != "" || r.Method == http.MethodGet && r.Header.Get("Range") == ""
		return map[bool]int64{true: 1}[reads]
	})
	var bug error
	if copies > 1.3 {
		bug = fmt.Errorf("the origin sent %.2f copies", copies)
	}
	knownissue.Expect(t, bug)
}
