package api

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"
)

// overslept is a connection whose process is paused just after it has set its first deadline, until that has passed.
type overslept struct {
	net.Conn
	once sync.Once
}

func (c *overslept) SetReadDeadline(t time.Time) error {
	c.once.Do(func() { t = time.Now().Add(-time.Second) })
	return c.Conn.SetReadDeadline(t)
}

// sendDuringPause returns a connection to a server that wakes to find some text waiting, and its deadline passed.
func sendDuringPause(t *testing.T, text string) net.Conn {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	client.SetDeadline(time.Now().Add(time.Minute))
	io.WriteString(client, text)
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	handed := NewHanded()
	go New(handed).Serve(t.Context())
	if err := handed.Hand(t.Context(), &overslept{Conn: conn}); err != nil {
		t.Fatal(err)
	}
	return client
}

func TestARequestThatCameDuringAPauseIsAnswered(t *testing.T) {
	t.Parallel()
	resp, err := http.ReadResponse(bufio.NewReader(sendDuringPause(t, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")), nil)
	if err != nil {
		t.Fatal(err)
	}
	resp.Body.Close()
	if resp.StatusCode != http.StatusNotFound {
		t.Errorf("the answer is %s", resp.Status)
	}
}

func TestARequestThatTricklesHasOnlyOneLastLook(t *testing.T) {
	t.Parallel()
	client := sendDuringPause(t, "GET / HTTP/1.1\r\nHost: localhost\r\nSlow: ")
	go func() {
		for err := error(nil); err == nil; time.Sleep(lastLook / 10) {
			_, err = io.WriteString(client, "z")
		}
	}()
	if _, err := io.ReadAll(client); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the server still waits for it")
	}
}
