package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const rosterName = "roster"

// rosterFile keeps the site's members across a restart, so that a node neither
// depends on its seeds nor mistakes a few survivors for the whole site.
//
// It is a heading, then one address a line. A damaged line is one member fewer,
// which the first coordinator met puts right.
type rosterFile struct {
	loop    *loop
	path    string // empty for an embedded node
	heading string
	log     *slog.Logger
	turns   turns
}

func newRosterFile(l *loop, cfg Config) *rosterFile {
	r := &rosterFile{loop: l, heading: fmt.Sprintf("kettle roster 1 %q", cfg.Site), log: cfg.Log}
	if cfg.Listen.IsValid() {
		r.path = filepath.Join(cfg.Data, rosterName)
	}
	return r
}

// Roster returns the members that the node in a data folder last knew its site to have.
func Roster(data, site string) []wire.Addr {
	r := newRosterFile(nil, Config{Site: site})
	r.path = filepath.Join(data, rosterName)
	return r.read()
}

func (r *rosterFile) read() []wire.Addr {
	text, _ := os.ReadFile(r.path)
	lines := strings.Split(string(text), "\n")
	if lines[0] != r.heading {
		return nil
	}
	var addrs []wire.Addr
	for _, line := range lines[1:] {
		if addr, err := netip.ParseAddrPort(line); err == nil {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// Remember implements member.Host.
func (r *rosterFile) Remember(addrs []wire.Addr) {
	if r.path == "" {
		return
	}
	r.turns.take(r.loop, func() {
		text := []byte(r.heading + "\n")
		for _, addr := range addrs {
			text = append(addr.AppendTo(text), '\n')
		}
		if err := replace(r.path, text); err != nil {
			r.log.Warn("cannot save the roster; after a restart this node will need its seeds", "error", err)
		}
	})
}

// replace leaves either the old text or the new at path, even after a power cut.
func replace(path string, text []byte) error {
	draft, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = draft.Write(text)
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	return os.Rename(draft.Name(), path)
}
