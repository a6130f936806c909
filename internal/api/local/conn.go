package local

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// Bounds on one message. A listing is by far the largest.
const (
	maxRequest = 16 << 20 // It may name each file of a listing twice, by its index.
	maxReply   = 1 << 30
)

// conn carries messages: a four-byte length, then that much JSON. A message's
// descriptors travel with its first byte.
type conn struct {
	*net.UnixConn
	limit uint32
	// account is that of the user at the other end. It is nil in a command.
	account *account
	// admit, if set, may refuse a message by its size.
	admit   func(bytes int64) error
	sending sync.Mutex // keeps messages whole
}

func (c *conn) send(message any, files ...*os.File) error { return c.sendWith(message, nil, files...) }

// sendWith is send for a message that announces some bytes, which follow it.
func (c *conn) sendWith(message any, following []byte, files ...*os.File) error {
	const headerLength = 4
	buffer := bytes.NewBuffer(make([]byte, headerLength))
	if err := json.NewEncoder(buffer).Encode(message); err != nil { // Marshal would copy a long listing once more.
		return errcode.New(errcode.Invalid, "encode a message: %w", err)
	}
	frame := buffer.Bytes()
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-headerLength))
	var rights []byte
	var fds []int
	for _, file := range files {
		if file != nil {
			fds = append(fds, int(file.Fd()))
		}
	}
	if len(fds) > 0 {
		rights = unix.UnixRights(fds...)
	}
	c.sending.Lock()
	defer c.sending.Unlock()
	n, _, err := c.WriteMsgUnix(frame, rights, nil)
	if err == nil && n < len(frame) {
		_, err = c.Write(frame[n:])
	}
	if err == nil && len(following) > 0 {
		_, err = c.Write(following)
	}
	return err
}

// receive reads one message, and returns the file that came with it, if any.
func (c *conn) receive(message any) (*os.File, error) {
	files, err := c.receiveAll(message)
	return firstOf(files), err
}

// receiveAll is receive for a message that may have several files.
func (c *conn) receiveAll(message any) (_ []*os.File, err error) {
	var header [4]byte
	rights := make([]byte, maxRights)
	n, rightsLen, flags, _, err := c.ReadMsgUnix(header[:], rights)
	if err != nil {
		return nil, err
	}
	files := filesIn(rights[:rightsLen])
	if flags&unix.MSG_CTRUNC != 0 {
		err = errcode.New(errcode.Disk, "too many open files to receive another; raise the limit (ulimit -n)")
	} else {
		err = c.receiveRest(unaccounted{c}, header[:n], message)
	}
	if err != nil {
		closeAll(files)
		return nil, err
	}
	return files, nil
}

// receiveRest reads what follows the first bytes of a message, of which there may be none.
func (c *conn) receiveRest(from io.Reader, first []byte, message any) error {
	var header [4]byte
	if _, err := io.ReadFull(from, header[copy(header[:], first):]); err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(header[:])
	if size > c.limit {
		return malformed(fmt.Errorf("%d bytes are too many", size))
	}
	if c.admit != nil {
		if err := c.admit(int64(size)); err != nil {
			return err
		}
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(from, body); err != nil {
		return err
	}
	if err := json.Unmarshal(body, message); err != nil {
		return malformed(err)
	}
	return nil
}

// checkWaiting fails if the other end has hung up. Reading would show that too, but only after what it had sent.
func (c *conn) checkWaiting() error {
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	state := []unix.PollFd{{Events: unix.POLLIN}}
	if err := raw.Control(func(fd uintptr) {
		state[0].Fd = int32(fd)
		for _, err = unix.Poll(state, 0); errors.Is(err, unix.EINTR); {
			_, err = unix.Poll(state, 0)
		}
	}); err != nil {
		return err
	}
	if state[0].Revents&unix.POLLHUP != 0 {
		return context.Canceled
	}
	return err
}

// closeIfAny closes a file that was only read, so that closing cannot lose data.
func closeIfAny(file *os.File) {
	if file != nil {
		_ = file.Close()
	}
}

var errUnexpected = malformed(errors.New("it is not the one expected"))

func malformed(err error) error {
	return errcode.New(errcode.Invalid, "bad message on the control socket: %w; are the command and the daemon the same version?", err)
}
