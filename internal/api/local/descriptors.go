package local

import (
	"cmp"
	"errors"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// maxRights is room for the most descriptors that one message can carry. The kernel closes those that find no room, on
// the thread that is reading.
var maxRights = unix.CmsgSpace(4 * 253)

var errStrayDescriptor = malformed(errors.New("it has a descriptor that was not asked for"))

// Read reads bytes that should carry no descriptor. A plain read would have the kernel close any that do, which can block.
// So on the node's side, a read that may meet one counts among its user's closings.
func (c *conn) Read(p []byte) (int, error) {
	if c.account == nil {
		return c.UnixConn.Read(p)
	}
	raw, err := c.SyscallConn()
	if err != nil {
		return 0, err
	}
	var n, flags int
	var peekErr error
	err = raw.Read(func(fd uintptr) bool {
		for peekErr = unix.EINTR; errors.Is(peekErr, unix.EINTR); {
			n, _, flags, _, peekErr = unix.Recvmsg(int(fd), p, nil, unix.MSG_PEEK)
		}
		return !errors.Is(peekErr, unix.EAGAIN)
	})
	switch {
	case err != nil:
		return 0, err
	case peekErr != nil:
		return 0, peekErr
	case n == 0 && len(p) > 0:
		return 0, io.EOF
	case flags&unix.MSG_CTRUNC == 0: // The flag is also set for a descriptor that comes after these bytes.
		return c.UnixConn.Read(p[:n])
	}
	defer c.account.beginClosing()()
	return unaccounted{c}.Read(p[:n])
}

// unaccounted reads as its connection does, for a caller whose closings are bounded already. That spares it a look ahead.
type unaccounted struct{ *conn }

func (c unaccounted) Read(p []byte) (int, error) {
	rights := make([]byte, maxRights)
	n, rightsLen, _, _, err := c.ReadMsgUnix(p, rights)
	if err != nil || rightsLen > 0 {
		closeAll(filesIn(rights[:max(rightsLen, 0)]))
		return 0, cmp.Or[error](err, errStrayDescriptor)
	}
	return n, nil
}

// shutDown ends a connection in both directions, which frees any read or write that waits. It never blocks.
func (c *conn) shutDown() {
	_ = c.CloseRead()
	_ = c.CloseWrite()
}

// drain closes the descriptors that wait in a connection which has been shut down.
func (c *conn) drain() {
	_ = c.SetReadDeadline(time.Time{})
	data, rights := make([]byte, 4<<10), make([]byte, maxRights)
	for {
		n, rightsLen, _, _, err := c.ReadMsgUnix(data, rights)
		if err != nil || n == 0 {
			return
		}
		closeAll(filesIn(rights[:rightsLen]))
	}
}

// filesIn takes the descriptors that have been received.
func filesIn(rights []byte) (files []*os.File) {
	messages, _ := unix.ParseSocketControlMessage(rights) // the kernel wrote them
	for _, m := range messages {
		fds, _ := unix.ParseUnixRights(&m)
		for _, fd := range fds {
			// A socket can be set to hold up whoever closes it last. This fails for anything else.
			_ = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{})
			files = append(files, os.NewFile(uintptr(fd), "received file"))
		}
	}
	return files
}

// firstOf returns the first of some files, if any, and closes the rest.
func firstOf(files []*os.File) *os.File {
	if len(files) == 0 {
		return nil
	}
	closeAll(files[1:])
	return files[0]
}

func closeAll(files []*os.File) {
	for _, file := range files {
		closeIfAny(file)
	}
}
