package watch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// ErrNoReader reports that the other end of a pipe has been closed.
var ErrNoReader = errors.New("nobody reads the output any more")

// pipeCapacity is the most that a pipe usually holds, so that one read empties it.
const pipeCapacity = 64 << 10

// pipeOf returns an output if it is a pipe, and otherwise nil.
func pipeOf(out io.Writer) *os.File {
	if file, ok := out.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode()&os.ModeNamedPipe != 0 {
			return file
		}
	}
	return nil
}

// unread returns how many bytes the reader of a pipe, which may be nil, has yet to take.
func unread(pipe *os.File) (int, error) {
	if pipe == nil {
		return 0, nil
	}
	state := []unix.PollFd{{Fd: int32(pipe.Fd()), Events: unix.POLLOUT}}
	if _, err := unix.Poll(state, 0); err == nil && state[0].Revents&(unix.POLLERR|unix.POLLHUP) != 0 {
		return 0, ErrNoReader
	}
	return unix.IoctlGetInt(int(pipe.Fd()), countUnread)
}

// takeBack removes a text from a pipe that holds exactly that, and reports whether it did. Only Linux lets a writer open the
// other end, and only of its own user's pipe.
func takeBack(pipe *os.File, text []byte) bool {
	if left, _ := unread(pipe); left != len(text) {
		return false
	}
	other, err := unix.Open(fmt.Sprintf("/proc/self/fd/%d", pipe.Fd()), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	got := make([]byte, pipeCapacity)
	n, _ := unix.Read(other, got) // The reader may have been faster.
	_ = unix.Close(other)
	if got = got[:max(n, 0)]; bytes.Equal(got, text) {
		return true
	}
	_, _ = pipe.Write(got) // A shell reads byte by byte, and is waiting for the rest of its line.
	return false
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
