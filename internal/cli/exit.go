package cli

import (
	"errors"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// Exit codes. Scripts rely on them: add, but never renumber.
const (
	exitOK          = 0
	exitFailed      = 1
	exitInvalid     = 2
	exitNotFound    = 3
	exitDenied      = 4
	exitUnavailable = 5
	exitNoSpace     = 6
	exitDisk        = 7
	exitCorrupt     = 8
	exitCannotRun   = 126 // as in a shell, like the next
	exitNoCommand   = 127
	exitInterrupted = 130
)

const exitHelp = `
Exit codes:
    0  success
    1  any failure not listed here
    2  bad arguments or settings, or an unsafe listing
    3  no such repository, revision or file
    4  no access: the token is missing or not good enough
    5  timed out, or no daemon answers; trying again may help
    6  not enough disk space
    7  a file or folder cannot be read or written
    8  the content keeps changing, or does not match its digest
  130  interrupted`

var errInterrupted = errors.New("interrupted")

// kindOf returns the kind of a problem, and nothing for any other error.
func kindOf(err error) errcode.Kind {
	if p, ok := errors.AsType[*errcode.Error](err); ok {
		return p.Kind
	}
	return ""
}

func exitCode(err error) int {
	switch {
	case err == nil:
		return exitOK
	case errors.Is(err, errInterrupted):
		return exitInterrupted
	case errcode.From(err).Uncheckable:
		return exitInvalid
	}
	switch kindOf(err) {
	case errcode.Invalid:
		return exitInvalid
	case errcode.RepoNotFound, errcode.RevisionNotFound, errcode.FileNotFound:
		return exitNotFound
	case errcode.Denied:
		return exitDenied
	case errcode.Throttled, errcode.Unavailable, errcode.Unranged:
		return exitUnavailable
	case errcode.NoSpace:
		return exitNoSpace
	case errcode.Disk:
		return exitDisk
	case errcode.Changed, errcode.Corrupt:
		return exitCorrupt
	}
	return exitFailed
}
