// Package roster keeps a site's members on disk across a restart, so that a node
// neither depends on its seeds nor mistakes a few survivors for the whole site.
//
// The file is a heading, then one address a line. A damaged line is one member
// fewer, which the first coordinator met puts right.
package roster

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/kettle-swarm/kettle/internal/disk"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const name = "roster"

func heading(site string) string { return fmt.Sprintf("kettle roster 1 %q", site) }

// Read returns the members that the node in a data folder last knew a site to have.
func Read(data, site string) []wire.Addr {
	text, _ := os.ReadFile(filepath.Join(data, name))
	lines := strings.Split(string(text), "\n")
	if lines[0] != heading(site) {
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

// Write replaces the roster in a data folder.
func Write(data, site string, addrs []wire.Addr) error {
	text := []byte(heading(site) + "\n")
	for _, addr := range addrs {
		text = append(addr.AppendTo(text), '\n')
	}
	path := filepath.Join(data, name)
	return disk.Replace(path, path+".new", text)
}
