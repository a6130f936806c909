package api

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func TestACallerHasAShareOfTheEndpointsConnections(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	limited := New(listener).listener.(*limited)
	limited.each = 1
	accepted := make(chan net.Conn, 3)
	go func() {
		for conn, err := limited.Accept(); err == nil; conn, err = limited.Accept() {
			accepted <- conn
		}
	}()
	dialFrom := func(last byte) net.Conn {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, last)}}).Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(time.Minute))
		return conn
	}

	dialFrom(1)
	first := <-accepted
	if who := callerOf(first.(counted).TCPConn); who != (caller{uid: os.Geteuid()}) {
		t.Errorf("the caller is %+v", who)
	}
	if _, err := dialFrom(2).Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the same user's second connection got %v", err)
	}
	if !limited.count(caller{uid: os.Geteuid() + 1}, 1) {
		t.Error("another user is kept out")
	}
	first.Close()
	dialFrom(3)
	(<-accepted).Close()
}
