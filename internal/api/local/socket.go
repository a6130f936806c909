package local

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Names in the data folder.
const (
	SocketName  = "control.sock"
	lockName    = "control.lock"
	ballastName = "control.ballast"
)

var (
	// ErrBusy means that another process runs a node in the data folder.
	ErrBusy = errors.New("another node is using the data folder")
	// ErrUnreachable means that no node is there, or that it went away. The
	// same call may succeed later.
	ErrUnreachable = errors.New("no daemon answers")
	// ErrOtherOrigins is the ErrUnreachable of a caller that cannot share another command's embedded node.
	ErrOtherOrigins = fmt.Errorf("%w: the node there has another hub, proxy or certificate authority", ErrUnreachable)
)

// Socket is the listening end. Whoever holds it owns the data folder.
type Socket struct {
	listener *net.UnixListener
	path     string
	lock     *flock.Flock
	embedded bool
	accounts *accounts
	// operatorOnly stands in for the permissions of the data folder, where the socket is not in that.
	operatorOnly bool
	// Origins, if set before Serve, is as in [Client].
	Origins string
}

// Listen claims the data folder for a daemon, which every user may call.
func Listen(data string) (*Socket, error) { return listen(data, false) }

// ListenEmbedded claims the data folder for the node inside a command. Only the
// same user may call it, and it gives way to a daemon.
func ListenEmbedded(data string) (*Socket, error) { return listen(data, true) }

func listen(data string, embedded bool) (*Socket, error) {
	folderMode, socketMode := fs.FileMode(0o755), fs.FileMode(0o666)
	if embedded {
		folderMode, socketMode = 0o700, 0o600
	}
	if err := os.MkdirAll(data, folderMode); err != nil {
		return nil, err
	}
	s := &Socket{path: filepath.Join(data, SocketName), lock: flock.New(filepath.Join(data, lockName)), embedded: embedded}
	s.accounts = newAccounts()
	if locked, err := s.lock.TryLock(); err != nil {
		return nil, errcode.New(errcode.Disk, "cannot lock %s: %w; it must be writable, and on a filesystem with flock", s.lock.Path(), err)
	} else if !locked {
		return nil, ErrBusy
	}
	sweepHandoffs(data)
	err := s.bind(socketMode)
	if errors.Is(err, unix.ENOSPC) && os.Remove(s.path) == nil { // Only a running node can free space.
		err = s.bind(socketMode)
	}
	spare := ballast(filepath.Join(data, ballastName))
	for errors.Is(err, unix.ENOSPC) && spare.shed() {
		err = s.bind(socketMode)
	}
	if errors.Is(err, unix.EROFS) && !embedded && runtime.GOOS == "linux" {
		err = s.bindAbstract(data)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create %s: %w", s.path, err), s.Close())
	}
	if !embedded && vfs.NeedsBlocksToCreate(data) {
		spare.fill()
	}
	return s, nil
}

// bind makes the socket under another name, so that callers never meet one with
// the wrong permissions. The rename also replaces what a crash left behind.
func (s *Socket) bind(mode fs.FileMode) error {
	if s.listener != nil { // An earlier try has got only so far.
		_ = s.listener.Close()
	}
	fresh := s.path + ".new"
	if err := os.Remove(fresh); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err := withAddress(fresh, func(address *net.UnixAddr) (err error) {
		s.listener, err = net.ListenUnix("unix", address)
		return err
	})
	if err != nil {
		return err
	}
	s.listener.SetUnlinkOnClose(false)
	if err := os.Chmod(fresh, mode); err != nil {
		return err
	}
	return os.Rename(fresh, s.path)
}

// Close gives up the data folder. The node must have stopped using it.
func (s *Socket) Close() error {
	if s.listener != nil {
		_ = s.listener.Close() // Serve has usually closed it
	}
	_ = os.Remove(s.path) // a stale socket harms nobody
	return s.lock.Close()
}

func dial(ctx context.Context, data string) (*conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	path := filepath.Join(data, SocketName)
	c := &conn{limit: maxReply}
	// Connecting to a Unix socket never blocks.
	err := withAddress(path, func(address *net.UnixAddr) (err error) {
		c.UnixConn, err = net.DialUnix("unix", nil, address)
		return err
	})
	switch {
	case errors.Is(err, fs.ErrPermission):
		return nil, errcode.New(errcode.Disk, "no permission to use %s; its folder must be open to this user, or choose another with --data", path)
	case err != nil:
		if c := dialAbstract(data); c != nil {
			return c, nil
		}
		return nil, fmt.Errorf("%w at %s", ErrUnreachable, path)
	}
	return c, nil
}

// withAddress calls use with an address for path. An address holds only 108
// bytes, so a longer path is reached through a descriptor of its folder.
func withAddress(path string, use func(*net.UnixAddr) error) error {
	// A leading @ would name an abstract socket, which anyone can take.
	if len(path) < len(unix.RawSockaddrUnix{}.Path) && path[0] != '@' {
		return use(&net.UnixAddr{Net: "unix", Name: path})
	}
	folder, err := unix.Open(filepath.Dir(path), pathOnly|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(folder) }()
	return use(&net.UnixAddr{Net: "unix", Name: fmt.Sprintf("/proc/self/fd/%d/%s", folder, filepath.Base(path))})
}
