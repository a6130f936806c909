package local

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"testing"
)

func TestANodeSeesAHangUpThoughAChildSharesTheSocket(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	data := t.TempDir()
	var listener *net.UnixListener
	must(withAddress(filepath.Join(data, SocketName), func(address *net.UnixAddr) (err error) {
		listener, err = net.ListenUnix("unix", address)
		return err
	}))
	listener.SetUnlinkOnClose(false)
	defer listener.Close()

	for _, interrupted := range []bool{false, true} {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		call, err := Client{Data: data}.start(ctx, request{Unpublish: "team/model@v1"})
		must(err)
		inherited, err := call.File() // A child has such a copy from its fork until its exec.
		must(err)
		defer inherited.Close()
		accepted, err := listener.AcceptUnix()
		must(err)
		defer accepted.Close()
		node := &conn{UnixConn: accepted}
		must(node.checkWaiting())

		if interrupted {
			cancel()
			if _, _, err := call.next(); !errors.Is(err, context.Canceled) {
				t.Fatalf("the call ends with %v", err)
			}
		}
		call.hangUp()
		if node.checkWaiting() == nil {
			t.Errorf("interrupted %v: the node would still carry out the request", interrupted)
		}
	}
}
