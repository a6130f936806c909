package httpclient

import (
	"net"
	"net/url"
	"os"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

func TestThisMachinesShortageIsNotTheOriginsFailure(t *testing.T) {
	dial := func(call string, errno syscall.Errno) error {
		return &net.OpError{Op: "dial", Err: os.NewSyscallError(call, errno)}
	}
	for _, c := range []struct {
		cause error
		ours  bool
	}{
		{dial("socket", syscall.EMFILE), true},
		{dial("connect", syscall.EADDRNOTAVAIL), true},
		{&net.OpError{Op: "dial", Err: &net.DNSError{Err: dial("socket", syscall.EMFILE).Error()}}, true},
		{dial("connect", syscall.ECONNREFUSED), false},
		{&net.DNSError{Err: "no such host"}, false},
	} {
		why := errcode.From(Request{}.unreachable(t.Context(), &url.URL{Host: "hub"}, c.cause))
		if why.Exhausted != c.ours || !why.Passing() {
			t.Errorf("%v became %+v", c.cause, why)
		}
	}
}
