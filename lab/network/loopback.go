package network

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
)

// lockPort is held on a range's first address by the lab that uses the range.
const lockPort = 7399

type loopback struct {
	addresses Addresses
	lock      net.Listener
}

// Loopback returns a network in a range of 127.0.0.0/8 that no other lab on the
// machine is using. The kernel frees the range however the lab ends.
func Loopback() (Network, error) {
	var err error
	for _, i := range rand.Perm(200) {
		a := Addresses{127, byte(50 + i)}
		var lock net.Listener
		if lock, err = net.Listen("tcp", netip.AddrPortFrom(a.router(0), lockPort).String()); err == nil {
			return &loopback{addresses: a, lock: lock}, nil
		}
	}
	return nil, fmt.Errorf("find a free range of loopback addresses: %w", err)
}

func (l *loopback) Addresses() Addresses                { return l.addresses }
func (l *loopback) OnNode(_ Host, f func() error) error { return f() }
func (l *loopback) OnHub(f func() error) error          { return f() }
func (l *loopback) Limit(Host, Link) error              { return ErrUnshaped }
func (l *loopback) Traffic(Host) (in, out Count)        { return Count{}, Count{} }
func (l *loopback) FromSites(int) int64                 { return 0 }
func (l *loopback) IntoRacks(int) []int64               { return nil }
func (l *loopback) Close() error                        { return l.lock.Close() }

func (l *loopback) Drop(_, _ []netip.Prefix) (func() error, error) { return nil, ErrUnshaped }
