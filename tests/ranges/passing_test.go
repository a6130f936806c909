package ranges

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"io"
	"net/http"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/web"
)

func TestAClientThatWantsADigestGetsOneThoughThereIsNoRoom(t *testing.T) {
	s := newSite(t, 1, hub.Repo{Name: model, Files: []hub.File{{Path: shard, Size: 5 * mib, Plain: true}}})
	c := s.newClient("--quota", "4MiB")
	r, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.node.URL+"/"+model+"/resolve/main/"+shard, nil)
	s.Must(err)
	r.Header = http.Header{"Range": {"bytes=1000-1999"}, "Want-Digest": {"SHA-256"}}
	resp, err := web.Client.Do(r)
	s.Must(err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	s.Must(err)
	sum := sha256.Sum256(s.content)
	if !bytes.Equal(body, s.content[1000:2000]) || resp.Header.Get("Digest") != "SHA-256="+base64.StdEncoding.EncodeToString(sum[:]) {
		t.Errorf("the response has status %d and the headers %v", resp.StatusCode, resp.Header)
	}
}

// Python gives up after ten silent seconds.
func TestAResponseKeepsMovingWhileItsLastHolderIsAway(t *testing.T) { readThroughAPause(t, 1) }

func TestAResponseWithNoRoomWaitsForItsHolder(t *testing.T) {
	readThroughAPause(t, 4, "--quota", "4MiB")
}

// readThroughAPause pauses a response's only holder until its client has had some signs of life.
func readThroughAPause(t *testing.T, signs int, flags ...string) {
	s := newSite(t, 1)
	c := s.newClient(append(flags, "--download-rate", "16MiB")...)
	s.newClient() // The rest are a majority.
	resp, err := c.get(mib, 26*mib)
	s.Must(err)
	defer resp.Body.Close()
	s.Nodes[0].Pause()
	var body []byte
	for buffer := make([]byte, mib); signs > 0; {
		n, err := resp.Body.Read(buffer)
		if body = append(body, buffer[:n]...); err != nil {
			t.Fatalf("the response ended with no sign of life: %v", err)
		} else if n == 1 {
			signs--
		}
	}
	s.Nodes[0].Signal(syscall.SIGCONT)
	rest, err := io.ReadAll(resp.Body)
	if err != nil || !bytes.Equal(append(body, rest...), s.content[mib:26*mib]) {
		t.Errorf("got %d bytes and then %d, %v", len(body), len(rest), err)
	}
	s.expectOneCopyFromTheHub()
}
