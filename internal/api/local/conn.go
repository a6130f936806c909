package local

import (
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
	maxRequest = 2 << 20
	maxReply   = 256 << 20
)

// conn carries messages: a four-byte length, then that much JSON. A message's
// descriptor, if it has one, travels with its first byte.
type conn struct {
	*net.UnixConn
	limit   uint32
	sending sync.Mutex // keeps messages whole
}

func (c *conn) send(message any, file *os.File) error {
	body, err := json.Marshal(message)
	if err != nil {
		return errcode.New(errcode.Invalid, "encode a message: %v", err)
	}
	frame := append(binary.BigEndian.AppendUint32(make([]byte, 0, 4+len(body)), uint32(len(body))), body...)
	var rights []byte
	if file != nil {
		rights = unix.UnixRights(int(file.Fd()))
	}
	c.sending.Lock()
	defer c.sending.Unlock()
	n, _, err := c.WriteMsgUnix(frame, rights, nil)
	if err == nil && n < len(frame) {
		_, err = c.Write(frame[n:])
	}
	return err
}

// receive reads one message, and returns the file that came with it, if any.
func (c *conn) receive(message any) (_ *os.File, err error) {
	var header [4]byte
	rights := make([]byte, unix.CmsgSpace(4))
	n, rightsLen, flags, _, err := c.ReadMsgUnix(header[:], rights)
	if err != nil {
		return nil, err
	}
	file := firstFile(rights[:rightsLen])
	defer func() {
		if err != nil {
			closeIfAny(file)
		}
	}()
	if flags&unix.MSG_CTRUNC != 0 {
		return nil, errcode.New(errcode.Disk, "too many open files to receive another; raise the limit (ulimit -n)")
	}
	if _, err := io.ReadFull(c, header[n:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(header[:])
	if size > c.limit {
		return nil, malformed(fmt.Errorf("%d bytes are too many", size))
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(c, body); err != nil {
		return nil, err
	}
	if err := json.Unmarshal(body, message); err != nil {
		return nil, malformed(err)
	}
	return file, nil
}

// firstFile takes the first of the received descriptors and closes the rest.
func firstFile(rights []byte) (file *os.File) {
	messages, _ := unix.ParseSocketControlMessage(rights) // the kernel wrote them
	for _, m := range messages {
		fds, _ := unix.ParseUnixRights(&m)
		for _, fd := range fds {
			if file == nil {
				file = os.NewFile(uintptr(fd), "received file")
			} else {
				_ = unix.Close(fd)
			}
		}
	}
	return file
}

// closeIfAny closes a file that was only read, so that closing cannot lose data.
func closeIfAny(file *os.File) {
	if file != nil {
		_ = file.Close()
	}
}

var errUnexpected = malformed(errors.New("it is not the one expected"))

func malformed(err error) error {
	return errcode.New(errcode.Invalid, "bad message on the control socket: %v; are the command and the daemon the same version?", err)
}
