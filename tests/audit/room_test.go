//go:build audit

package audit

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	smallDisk = 64 * mib
	exitDisk  = 6
)

// mountSmallDisk gives a node that has not yet started a disk of its own.
func (n *node) mountSmallDisk() {
	s := n.site
	s.must(os.Mkdir(n.data, 0o700))
	if err := unix.Mount("tmpfs", n.data, "tmpfs", 0, fmt.Sprint("mode=700,size=", smallDisk)); err != nil {
		s.Fatalf("cannot mount a small disk, which needs root: %v", err)
	}
	s.Cleanup(func() { s.must(unix.Unmount(n.data, unix.MNT_DETACH)) })
}

// fill takes all the room on a small disk, and returns the file that has it.
func (n *node) fill() string {
	path := filepath.Join(n.data, "filler")
	if err := os.WriteFile(path, make([]byte, smallDisk), 0o600); !errors.Is(err, syscall.ENOSPC) {
		n.site.Fatalf("the disk did not fill: %v", err)
	}
	return path
}

// cache gives a node a file that it may evict, from a server that is not the hub.
func (n *node) cache(size int) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"old"`)
		http.ServeContent(w, r, "old.bin", time.Unix(1e9, 0), bytes.NewReader(make([]byte, size)))
	}))
	defer server.Close()
	n.site.end(0, n.site.pullWith([]*node{n}, server.URL+"/old.bin"))
}

// What a node holds of a file stays on offer when it is refused the room for the rest.
func TestTheOnlyHolderTriesAgainOnAFullDisk(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*node){
		"idle":      func(*node) { time.Sleep(20 * time.Second) }, // It closes the file.
		"restarted": func(n *node) { n.kill(); n.boot() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			files := newRelease(rand.New(rand.NewPCG(*seed, 1)), map[string]int{"big.bin": 24 * mib})
			s := plan(t, "main", 3, files)
			holder := s.nodes[2]
			holder.mountSmallDisk()
			first := s.boot().pull(holder)
			s.reach(0.6)
			filler := holder.fill()
			s.end(exitDisk, first)

			meanwhile(holder)
			s.end(exitDisk, s.pull(holder))
			time.Sleep(2 * time.Second) // The site hears what the holder now offers.
			s.finish(s.pull(s.except(holder)...))

			s.must(os.Remove(filler))
			s.finish(s.pull(holder))
		})
	}
}

// Room is made whenever a file is wanted, even one that the last try has left open.
func TestARetryEvictsWhatItTakes(t *testing.T) {
	t.Parallel()
	files := newRelease(rand.New(rand.NewPCG(*seed, 1)), map[string]int{"big.bin": 24 * mib})
	s := plan(t, "main", 3, files)
	n := s.nodes[2]
	n.mountSmallDisk()
	s.boot()
	n.cache(10 * mib)
	first := s.pull(n)
	s.reach(0.3)
	filler := n.fill()
	s.end(exitDisk, first)
	s.end(exitDisk, s.pull(n)) // It lacks about 17 MiB, so the old file would go in vain.
	if evicted := n.status().Counts.Evicted; evicted > 0 {
		t.Errorf("%d bytes were evicted for a pull that failed", evicted)
	}

	info, err := os.Stat(filler)
	s.must(err)
	s.must(os.Truncate(filler, info.Size()-12*mib))
	s.finish(s.pull(n))
	if evicted := n.status().Counts.Evicted; evicted < 10*mib {
		t.Errorf("only %d bytes were evicted, so the pull did not need the old file's room", evicted)
	}
}

// A pull with no room for a file asks nobody for its pieces, however often it is tried.
func TestNothingIsSentToAFullDisk(t *testing.T) {
	t.Parallel()
	files := newRelease(rand.New(rand.NewPCG(*seed, 1)), map[string]int{"big.bin": 24 * mib})
	s := plan(t, "main", 4, files)
	full := s.nodes[3]
	full.mountSmallDisk()
	peers := s.except(full)
	sent := func() (bytes int) {
		each(peers, func(n *node) { bytes += n.status().Sent })
		return bytes
	}
	first, others := s.boot().pull(full), s.pull(peers...)
	s.reach(0.3)
	filler := full.fill()
	s.end(exitDisk, first)
	s.finish(others)

	before := sent()
	for range 20 {
		s.end(exitDisk, s.pull(full))
		time.Sleep(time.Second)
	}
	if wasted := sent() - before; wasted > 0 {
		t.Errorf("peers sent %.1f MiB that could not be written", float64(wasted)/mib)
	}
	s.must(os.Remove(filler))
	s.finish(s.pull(full))
}
