package httpclient

import (
	"net/netip"
	"testing"
)

func TestOnlyLoopbackIsBound(t *testing.T) {
	if carries(netip.MustParseAddr("127.0.0.9"), netip.MustParseAddr("192.0.2.1")) {
		t.Error("a loopback source would be used for the Internet")
	}
	if carries(netip.MustParseAddr("10.99.0.1"), netip.MustParseAddr("192.0.2.1")) {
		t.Error("an address on a data network would be used for the Internet")
	}
}
