package streams

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// tinyShard returns a safetensors file with one layer of 64 bytes.
func tinyShard(layer int) []byte {
	text := fmt.Appendf(nil, `{"%d.up":{"dtype":"U8","shape":[8,8],"data_offsets":[0,64]}}`, layer)
	if layer >= 1000 { // These are among the first by name, and too large for a pack, whose files share a descriptor.
		text = append(text, bytes.Repeat([]byte(" "), 300<<10)...)
	}
	return slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(text))), text, fmt.Appendf(nil, "%64d", layer))
}

func TestEightRanksLoadMoreShardsThanTheDaemonHasDescriptors(t *testing.T) {
	const count, ranks = 1100, 8
	s := newSite(t, 0, func(r *hub.Repo) { r.Files = r.Files[:1] })
	s.folder, s.target = t.TempDir(), "team/wide@one"
	for layer := range count {
		s.Must(os.WriteFile(filepath.Join(s.folder, fmt.Sprintf("model-%d.safetensors", layer)), tinyShard(layer), 0o644))
	}
	n := s.Me().Serve("--namespace", "team")
	s.join()
	s.on(n).Run(0, "kettle", "publish", s.folder, s.target)
	limited := filepath.Join(t.TempDir(), "kettle")
	s.Must(os.Symlink(s.script("limited.sh"), limited))
	n.Env = append(n.Env, "PROGRAM="+n.Command("kettle").Path)
	n.Stop()
	n.UpgradeTo(limited)
	s.Settle()
	var loaders []*loader
	for rank := range ranks {
		loaders = append(loaders, s.begin(n, 2*count, "--pause-in-select", "--rank", fmt.Sprint(rank, "/", ranks), "--layers", fmt.Sprint("0:", count)))
	}
	for _, l := range loaders {
		l.step() // It has asked for the headers of many shards, and finished none.
	}
	open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", n.PID()))
	if s.Must(err); len(open) > 256 {
		t.Errorf("the daemon has %d descriptors open", len(open))
	}
	finish(0, loaders...)
}

func TestAPassOpensFewFilesAtOnce(t *testing.T) {
	s := newSite(t, 0, nil)
	s.on(s.join()).Run(0, s.python, s.script("opening.py"))
}

func TestTheCommandPaysForAReadsPagesAndTheDaemonNever(t *testing.T) {
	r := newRelay(t)
	daemon, ready, ended := r.Nodes[0], make(chan bool, 1), make(chan error, 1)
	r.Answer = func(reply local.StreamReply) error {
		if reply.Ready == nil {
			return errEnough
		}
		ready <- true
		return nil
	}
	requests := make(chan local.StreamRequest)
	r.Requests = requests
	go func() { ended <- r.run(t.Context()) }()
	requests <- local.StreamRequest{Open: []int{0}}
	<-ready
	daemon.Pause()
	requests <- local.StreamRequest{Read: []local.Read{{1, 0, 0, 0, 3, 3, 1}}}
	requests <- local.StreamRequest{} // It is taken once the read has been passed on.
	allocated := func() bool {
		var info unix.Stat_t
		r.Must(unix.Fstat(int(r.Memory.Fd()), &info))
		return info.Blocks > 0
	}
	if !allocated() {
		t.Error("the command has left the page to the daemon")
	}
	r.Must(unix.Fallocate(int(r.Memory.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, 1<<20))
	daemon.Signal(unix.SIGCONT)
	if err := <-ended; !errcode.Is(err, errcode.Invalid) || allocated() {
		t.Errorf("a read into a hole ended with %v; its page is allocated: %t", err, allocated())
	}
}
