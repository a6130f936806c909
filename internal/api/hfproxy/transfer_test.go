package hfproxy

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/web"
)

func TestRanges(t *testing.T) {
	w := newWorld(t)
	content, sum := w.content(shard)
	for header, want := range map[string]string{
		"0-0": content[:1], "262143-262144": content[262143:262145], "1000-": content[1000:], "0-": content,
		"-5": content[shardSize-5:], "5-9223372036854775807": content[5:], "-99999999": content,
	} {
		w.expect(w.do("GET "+branchURL, "Range: bytes="+header), 206, want)
	}
	for _, ignored := range []string{"5-1", "0-1,5-6", "x", "-"} {
		w.expect(w.do("GET "+branchURL, "Range: bytes="+ignored), 200, content)
	}
	w.expect(w.do("GET "+branchURL, "Range: bytes=9-", `If-Range: "`+sum+`"`), 206, content[9:])
	w.expect(w.do("GET "+branchURL, "Range: bytes=9-", `If-Range: "stale"`), 200, content)
	w.expectRefusal(w.do("GET "+branchURL, fmt.Sprintf("Range: bytes=%d-", shardSize)), 416, "")
	w.expect(w.do("GET /org/model/resolve/main/empty", "Range: bytes=0-0"), 200, "")
	odd, _ := w.content("onnx/a b#1.onnx")
	w.expect(w.do("GET /org/model/resolve/main/onnx/a%20b%231.onnx"), 200, odd)
}

func TestAWrongPieceFromTheOriginNeverLeaves(t *testing.T) {
	w := newWorld(t)
	w.inject(hub.Fault{Kind: hub.FlipBit, Offset: 1 << 20, Count: 1})
	content, _ := w.content(shard)
	w.expect(w.do("GET "+w.pinnedURL(), "Range: bytes=0-1500000"), 206, content[:1500001])
}

func TestAWrongHeaderNeverLeavesAndBarsNoRange(t *testing.T) {
	w := newWorld(t, func(cfg *hub.Config, _ *timing) { cfg.Sites[0].Rate = 4 << 20 })
	content, _ := w.content(shard)
	w.inject(hub.Fault{Kind: hub.FlipBit, Offset: 10, Count: 1})
	for range 2 {
		w.expect(w.do("GET "+w.pinnedURL(), "Range: bytes=0-99"), 206, content[:100])
		w.expect(w.do("GET "+w.pinnedURL(), "Range: bytes=100-"), 206, content[100:])
		w.expect(w.do("GET "+w.pinnedURL(), fmt.Sprintf("Range: bytes=100-%d", shardSize-1)), 206, content[100:])
		w.expect(w.do("GET "+branchURL, "Range: bytes=-1"), 206, content[shardSize-1:])
		w.restart()
	}
}

func TestAFileThatGoesBadIsMendedInMidResponse(t *testing.T) {
	const size = 24 << 20 // more than the sockets hold
	w := newWorld(t, func(cfg *hub.Config, _ *timing) { cfg.Repos[0].Files = []hub.File{{Path: shard, Size: size}} })
	content, sum := w.content(shard)
	resp, err := web.Client.Get(w.url + branchURL)
	w.must(err)
	defer resp.Body.Close()

	path := filepath.Join(w.data, "store", "content", fmt.Sprintf("sha256-%s-%d.sealed", sum, size))
	w.must(os.Chmod(path, 0o644))
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	w.must(err)
	defer file.Close()
	_, err = file.WriteAt([]byte("rotten"), size-100)
	w.must(err)

	body, err := io.ReadAll(resp.Body)
	w.must(err)
	w.expect(response{resp, string(body)}, 200, content)
}

func TestAWaitingClientIsKeptAlive(t *testing.T) {
	w := newWorld(t, func(_ *hub.Config, timing *timing) {
		timing.heartbeat, timing.hop = time.Millisecond, 300*time.Millisecond
	})
	w.do("HEAD " + w.pinnedURL())
	lift := w.inject(hub.Fault{Kind: hub.Stall})
	var next string
	for agent, wantBeats := range map[string]bool{"hf_hub/1.0; python/3.12": true, "node": false} {
		conn, err := net.Dial("tcp", strings.TrimPrefix(w.url, "http://"))
		w.must(err)
		defer conn.Close()
		fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: localhost\r\nUser-Agent: %s\r\n\r\n", w.pinnedURL(), agent)
		for reader, beats := bufio.NewReader(conn), 0; ; beats++ {
			resp, err := http.ReadResponse(reader, nil)
			w.must(err)
			if resp.StatusCode == http.StatusContinue {
				continue
			}
			if next = resp.Header.Get("Location"); resp.StatusCode != http.StatusTemporaryRedirect || beats > 0 != wantBeats {
				t.Errorf("%s: got %d after %d heartbeats", agent, resp.StatusCode, beats)
			}
			break
		}
	}
	lift()
	content, _ := w.content(shard)
	w.expect(w.do("GET "+next), 200, content)
}
