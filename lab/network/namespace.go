package network

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
)

// A namespace is a network namespace without a name. It lives only as long as
// this descriptor and the processes inside it, so a killed lab leaks none.
type namespace struct{ fd netns.NsHandle }

// settings apply to every namespace. Reverse-path filtering would turn a cut in
// one direction into a cut in both.
var settings = map[string]string{
	"ipv4/ip_forward":                "1",
	"ipv4/conf/all/rp_filter":        "0",
	"ipv4/conf/default/rp_filter":    "0",
	"ipv6/conf/default/disable_ipv6": "1",
}

func newNamespace() (*namespace, error) {
	ns := &namespace{fd: netns.None()}
	err := visit(func() (err error) { ns.fd, err = netns.New(); return err }, func() error {
		for name, value := range settings {
			err := os.WriteFile("/proc/sys/net/"+name, []byte(value), 0)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		return netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}})
	})
	if err != nil {
		ns.close()
		return nil, fmt.Errorf("create a network namespace: %w", err)
	}
	return ns, nil
}

// do calls f on a thread that is inside the namespace.
func (ns *namespace) do(f func() error) error {
	return visit(func() error { return netns.Set(ns.fd) }, f)
}

// visit calls f on a thread that enter has moved, and then moves it back. The
// thread must be brought back rather than discarded: the parent-death signal of
// a process started by f fires when the thread ends, not when the lab does.
func visit(enter, f func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, err := netns.Get()
	if err != nil {
		return err
	}
	defer home.Close()
	if err := enter(); err != nil {
		return err
	}
	defer func() {
		if err := netns.Set(home); err != nil {
			panic(fmt.Errorf("a thread is stranded in a lab namespace: %w", err))
		}
	}()
	return f()
}

func (ns *namespace) close() {
	if ns != nil && ns.fd.IsOpen() {
		_ = ns.fd.Close() // nothing was written through it
	}
}

// Privileged reports whether this process may create network namespaces.
func Privileged() bool {
	ns, err := newNamespace()
	ns.close()
	return err == nil
}
