//go:build linux

package operations

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/tests/web"
)

// readiness returns the status and the body of /readyz.
func (n *node) readiness() (ready bool, why string) {
	n.site.Helper()
	response, err := web.Client.Get("http://" + n.http + "/readyz")
	n.site.check(err)
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode == http.StatusOK, string(body)
}

func (s *site) awaitReady(nodes ...*node) {
	s.Helper()
	for _, n := range nodes {
		s.await(n.listen+" is ready", func() bool { ready, _ := n.readiness(); return ready })
	}
}

func TestNodesWithAWrongSettingAreNeverReady(t *testing.T) {
	for _, setting := range []string{"key", "site"} {
		t.Run(setting, func(t *testing.T) {
			const splitWait = 2 * time.Second
			s := newSite(t, 0, nil, repo("org/model", 1, 1000))
			var seeds []string
			for range 5 {
				seeds = append(seeds, s.addNode().listen)
			}
			s.flags = []string{"--join", strings.Join(seeds, ","), "--dead-after", "1s", "--split-wait", splitWait.String()}
			for _, n := range s.nodes {
				n.start()
			}
			s.awaitWhole()
			s.awaitReady(s.nodes...)

			// Two nodes restart with the same mistake, so they find each other and one follows the other.
			wrong, sound, key := s.nodes[:2], s.nodes[2:], auth.NewKey()
			for _, n := range wrong {
				n.stop()
				if setting == "key" {
					n.setKeys(key)
					n.start()
				} else { // With its roster, it would not even start.
					s.check(os.Remove(filepath.Join(n.data(), "roster")))
					n.start("--site", "typo")
				}
			}
			finish := wrong[0].pull("org/model")
			for began := time.Now(); time.Since(began) < 3*splitWait; time.Sleep(20 * time.Millisecond) {
				for _, n := range wrong {
					if ready, _ := n.readiness(); ready {
						t.Fatalf("%s is ready after %v", n.listen, time.Since(began))
					}
				}
			}
			if sent := s.originBytes(); sent != 0 {
				t.Errorf("the nodes that cannot join their site took %d bytes from the origin", sent)
			}
			s.await("a warning names the mistake", func() bool {
				return strings.Contains(strings.Join(wrong[0].status().Warnings, ""), "--"+setting)
			})
			s.awaitReady(sound...)

			for _, n := range wrong {
				n.stop()
				if setting == "site" {
					s.check(os.RemoveAll(filepath.Join(n.data(), "roster")))
				}
				n.setKeys(s.key)
				n.start()
			}
			s.awaitReady(s.nodes...)
			finish()
		})
	}
}

func TestANodeWhoseDiskHangsIsNotReady(t *testing.T) {
	s := newSite(t, 1, nil)
	n := s.nodes[0]
	s.awaitReady(n)

	// Opening a pipe that has no reader blocks, as a write to a frozen disk does.
	probe := filepath.Join(n.data(), "store", "probe")
	s.check(syscall.Mkfifo(probe, 0o600))
	s.contains(s.get(n.http, "/readyz", http.StatusServiceUnavailable), "disk")
	s.get(n.http, "/healthz", http.StatusOK)

	reader, err := os.Open(probe)
	s.check(err)
	defer reader.Close()
	s.awaitReady(n)
}
