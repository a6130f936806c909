package api

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/web"
)

func TestACallerHasAShareOfTheEndpointsConnections(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	limited := New(listener).listener.(*limited)
	limited.each, limited.all = 1, 1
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
	if who := callerOf(first.(*counted).TCPConn); who != (caller{uid: os.Geteuid()}) {
		t.Errorf("the caller is %+v", who)
	}
	if _, err := dialFrom(2).Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the same user's second connection got %v", err)
	}
	if limited.enter(caller{uid: os.Geteuid() + 1}) == nil {
		t.Error("another user is kept out")
	}
	first.Close()
	dialFrom(3)
	(<-accepted).Close()
}

func TestACallersUnreadRepliesHaveAShareOfMemory(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server, second := New(listener), make(chan error, 1)
	server.Handle("/", http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		release, _ := Reserve(r.Context(), replyBytes)
		defer release()
		brief, cancel := context.WithTimeout(r.Context(), 10*time.Millisecond)
		defer cancel()
		_, err := Reserve(brief, 1)
		second <- err
	}))
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- server.Serve(ctx) }()
	defer func() { stop(); <-done }()
	for range 2 {
		resp, err := web.Client.Get("http://" + listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		if resp.Body.Close(); <-second == nil {
			t.Error("a reply was let in beyond the share")
		}
	}
}
