package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

const (
	// probeFile is written and removed again to see whether the disk works.
	probeFile = "probe"
	// greetingPatience leaves a caller half of its own for the disk.
	greetingPatience = time.Second
)

var errStuckWatcher = errors.New("a `kettle watch` on this machine cannot store the next version, so its program stays on an old one; " +
	"free some space (`kettle ls` says what takes it), raise --quota, or check the disk")

// Ready returns why the node could not take part in a release now, or nil. A rolling restart moves to the next machine
// once this one is ready, so Ready must notice everything that a restart can break. It does not check the hub, which
// fails for all machines at once while they can still serve each other. The error may be shown to anyone.
func (n *Node) Ready(ctx context.Context) error {
	var isolated string
	if err := n.loop.CallWithin(ctx, func() {
		if view := n.core.View(); !n.awaitsRollout(view.Members) {
			isolated = view.Isolated
		}
	}); err != nil {
		return err
	}
	if err := cmp.Or(checkAddress(n.cfg.Listen.Addr()), n.fault()); err != nil {
		return err
	}
	if isolated != "" {
		return errors.New(isolated)
	}
	if n.rejoining(ctx) {
		return errors.New("this node has just started or been wiped, and has yet to catch up with the voters on published names; " +
			"if that lasts, see `kettle status`")
	}
	if ofOperator, _ := n.Holds().HasStuckWatcher(); ofOperator { // Other users must not be able to stall a rollout.
		return errStuckWatcher
	}
	// A write to a frozen disk cannot be interrupted. All callers share one, so only one goroutine is ever stuck.
	probe := n.diskProbe.DoChan("", func() (any, error) { return nil, probeDisk(n.cfg.Data) })
	select {
	case result := <-probe:
		return result.Err
	case <-ctx.Done():
		return errors.New("the disk of the data folder does not answer; check that it is not frozen or overloaded")
	}
}

// rejoining is [replica.Service.Rejoining]. A node that has just found its site is about to hear whether that has voters at all.
func (n *Node) rejoining(ctx context.Context) bool {
	if !n.table.Rejoining() {
		return false
	}
	select {
	case <-n.names.Greeted():
	case <-time.After(greetingPatience):
	case <-ctx.Done():
	}
	return n.table.Rejoining()
}

// responderHost implements fleet.Host.
type responderHost struct{ *Node }

// Ready is [Node.Ready] for `kettle nodes`, which also tells of the stuck watchers of users.
func (h responderHost) Ready(ctx context.Context) error {
	err := h.Node.Ready(ctx)
	if _, ofUser := h.Holds().HasStuckWatcher(); ofUser && err == nil {
		return errStuckWatcher
	}
	return err
}

// awaitsRollout reports whether this node, with so many members in its reach, gets a majority only once others are upgraded to its
// protocol. A few that were missed are no excuse in a site that has had one since. It runs on the loop.
func (n *Node) awaitsRollout(members int) bool {
	outdated := len(n.transport.Outdated())
	return outdated > 0 && 2*(outdated+members) > n.roster.edition.Size.Machines // A converted roster has no size.
}

func (n *Node) fault() error {
	if n.cfg.Fault == nil {
		return nil
	}
	return n.cfg.Fault()
}

// Isolated reports whether the node is known to be out of touch with a majority of its site.
func (n *Node) Isolated(ctx context.Context) bool {
	var why string
	err := n.loop.CallWithin(ctx, func() { why = n.core.View().Isolated })
	return err == nil && why != ""
}

// checkAddress fails if the machine no longer has the address that the node listens on. The socket reports nothing
// when that happens, and the node's links to itself do not use the network.
func checkAddress(ip netip.Addr) error {
	if !ip.IsValid() {
		return nil
	}
	// Finding a route from the address to itself sends nothing, and fails if the address is not the machine's.
	local := net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, 0))
	const discardPort = 9
	conn, err := net.DialUDP("udp", local, net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, discardPort)))
	if err != nil {
		return fmt.Errorf("the --listen address %s cannot be used (%w); "+
			"to follow a change of address, give --listen an interface, a network or just a port",
			ip, rootCause(err))
	}
	return conn.Close()
}

// probeDisk writes to the data folder and to the store, which may be on a disk of its own. A full disk passes: the
// node still serves from it, and evicts files when a pull needs the room.
func probeDisk(data string) error {
	for _, dir := range []string{data, filepath.Join(data, "store")} {
		err := writeAndRemove(filepath.Join(dir, probeFile))
		if err != nil && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			return fmt.Errorf("the data folder cannot be written (%w); check its disk", rootCause(err))
		}
	}
	return nil
}

func writeAndRemove(path string) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteString("ready\n")
	return errors.Join(err, f.Sync(), f.Close(), os.Remove(path))
}

// rootCause returns the system's error without the paths and addresses around it.
func rootCause(err error) error {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno
	}
	return err
}
