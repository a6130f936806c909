//go:build audit

package audit

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"
)

func TestAwkwardFiles(t *testing.T) {
	t.Parallel()
	s := plan(t, "main", 4, nil)
	sizes := map[string]int{"empty.json": 0, "empty.bin": 0, "byte.bin": 1, "piece.bin": 256 * kib, "over.bin": 256*kib + 1, "long.json": mib}
	for i := range 300 {
		sizes[fmt.Sprint("tiny-", i, []string{".bin", ".json"}[i%2])] = 20 + s.rng.IntN(20*kib)
	}
	s.files = newRelease(s.rng, sizes)
	s.files["twin.bin"] = s.files["over.bin"]
	pulls := s.boot().pull(append(s.nodes, s.nodes[0])...)
	s.succeed(pulls)
	s.bound(1.3)
}

func TestAnIdentifierOutlivesTheHubAndARestart(t *testing.T) {
	s := start(t, 4)
	pulls := s.pull(s.nodes[3])
	s.finish(pulls)
	id, err := s.command("hash", pulls[0].dir).Output()
	s.must(err)
	s.spoil(outage)
	time.Sleep(time.Second)
	outages["restarted"](s.nodes...)
	s.finish(s.pullWith(s.nodes[:3], strings.TrimSpace(string(id))))
}

func TestPartsOfARelease(t *testing.T) {
	s := start(t, 4)
	part := s.pullWith(s.nodes[:2], repo, "--include", "*.bin", "--exclude", "big*")
	s.end(0, part)
	if sent := maps.Clone(s.sent); sent["big.bin"]+sent["config.json"] > 0 {
		t.Errorf("the hub sent %v", sent)
	}
	s.succeed(s.pull(s.nodes...))
	s.bound(1.05)
}
