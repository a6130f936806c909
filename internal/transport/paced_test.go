package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func TestALargeMessageThatCameDuringAPauseIsRead(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer sender.Close()
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	io.WriteString(sender, "rest")
	socket.SetReadDeadline(time.Now().Add(-time.Second))
	message := &paced{Reader: socket, socket: socket, due: bulkStep}
	if _, err := io.ReadFull(message, make([]byte, 4)); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadFull(message, make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the wait for more ended with %v", err)
	}
}
