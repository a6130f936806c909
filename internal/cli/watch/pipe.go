package watch

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// ErrNoReader reports that the other end of a pipe has been closed.
var ErrNoReader = errors.New("nobody reads the output any more")

// pipeOf returns an output if it is a pipe, and otherwise nil.
func pipeOf(out io.Writer) *os.File {
	if file, ok := out.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode()&os.ModeNamedPipe != 0 {
			return file
		}
	}
	return nil
}

// unread reports whether the reader of a pipe, which may be nil, has yet to take something.
func unread(pipe *os.File) (bool, error) {
	if pipe == nil {
		return false, nil
	}
	state := []unix.PollFd{{Fd: int32(pipe.Fd()), Events: unix.POLLOUT}}
	if _, err := unix.Poll(state, 0); err == nil && state[0].Revents&(unix.POLLERR|unix.POLLHUP) != 0 {
		return false, ErrNoReader
	}
	bytes, err := unix.IoctlGetInt(int(pipe.Fd()), countUnread)
	return bytes > 0, err
}

// WhileRead returns a context that also ends if an output is a pipe, and its reader goes.
func WhileRead(ctx context.Context, out io.Writer) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for pipe := pipeOf(out); pipe != nil && ctx.Err() == nil; time.Sleep(idlePause / 10) {
			if _, err := unread(pipe); errors.Is(err, ErrNoReader) {
				cancel()
			}
		}
	}()
	return ctx, cancel
}
