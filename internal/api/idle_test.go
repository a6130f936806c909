package api

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// overslept is a connection whose process is paused after it sets any deadline, until that has passed.
type overslept struct{ net.Conn }

func (c overslept) SetReadDeadline(t time.Time) error {
	if !t.IsZero() {
		t = time.Now().Add(-time.Second)
	}
	return c.Conn.SetReadDeadline(t)
}

// connect returns a client's connection to a server whose only handler takes an hour.
func connect(t *testing.T, wrap func(net.Conn) net.Conn) net.Conn {
	handed := NewHanded()
	server := New(handed)
	server.Handle("/", http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(time.Hour) }))
	go server.Serve(t.Context())
	client, conn := net.Pipe()
	if err := handed.Hand(t.Context(), wrap(conn)); err != nil {
		t.Fatal(err)
	}
	return client
}

func ask(t *testing.T, client net.Conn) {
	t.Helper()
	io.WriteString(client, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
	resp, err := http.ReadResponse(bufio.NewReader(client), nil)
	if err != nil {
		t.Fatal(err)
	}
	resp.Body.Close()
}

func TestARequestThatCameDuringAPauseIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := connect(t, func(conn net.Conn) net.Conn { return overslept{conn} })
		ask(t, client)
		ask(t, client)
	})
}

func TestARequestThatTricklesIsCutOff(t *testing.T) {
	for earlier, allowed := range []time.Duration{firstRequestTicks * time.Second, nextRequestTicks * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			client := connect(t, func(conn net.Conn) net.Conn { return conn })
			for range earlier {
				ask(t, client)
			}
			began := time.Now()
			_, err := io.WriteString(client, "GET / HTTP/1.1\r\nHost: localhost\r\nSlow: ")
			for ; err == nil && time.Since(began) < time.Hour; time.Sleep(time.Second / 10) {
				_, err = io.WriteString(client, "z")
			}
			if took := time.Since(began); took < allowed || took > allowed+2*time.Second {
				t.Errorf("after %d requests it had %s, not %s", earlier, took, allowed)
			}
		})
	}
}
