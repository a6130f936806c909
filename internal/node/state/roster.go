// Package state keeps a site's members on disk across a restart, so that a node
// neither depends on its seeds nor mistakes a few survivors for the whole site.
//
// The file has a heading and then one address on each line, with a prefix on those of dead members. A damaged line is
// skipped, and the first coordinator that the node joins supplies the missing member.
package state

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	rosterFile = "roster"
	dead       = "dead "
)

func rosterHeading(siteName string) string { return fmt.Sprintf("kettle roster 1 %q", siteName) }

// ReadRoster returns what the node in a data folder last knew of a site.
func ReadRoster(data, siteName string) (record membership.Record) {
	text, _ := os.ReadFile(filepath.Join(data, rosterFile))
	lines := strings.Split(string(text), "\n")
	if lines[0] != rosterHeading(siteName) {
		return record
	}
	for _, line := range lines[1:] {
		line, isDead := strings.CutPrefix(line, dead)
		switch addr, err := netip.ParseAddrPort(line); {
		case err != nil || !wire.ValidAddr(addr):
		case isDead:
			record.Dead = append(record.Dead, addr)
		default:
			record.Members = append(record.Members, addr)
		}
	}
	return record
}

// WriteRoster replaces the roster in a data folder.
func WriteRoster(data, siteName string, record membership.Record) error {
	text := []byte(rosterHeading(siteName) + "\n")
	for _, addr := range record.Members {
		text = append(addr.AppendTo(text), '\n')
	}
	for _, addr := range record.Dead {
		text = fmt.Appendln(text, dead+addr.String())
	}
	path := filepath.Join(data, rosterFile)
	return vfs.Replace(path, path+".new", text)
}
