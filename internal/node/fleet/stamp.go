package fleet

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// A command can wait for any time in a socket or a frozen coordinator, and must not then undo a later one. So a machine
// answers a command that would change its store with a stamp from its own clock, and acts only while the issuer is
// sending recent stamps back. No two clocks are compared.

// stampLife is how long a stamp lets its machine act. It is shorter than resultLife, so no command is carried out twice.
const stampLife = 10 * time.Second

// maxStampText bounds a stamp as JSON.
const maxStampText = 64

var errStale = errors.New("the command's issuer may have stopped waiting")

// stamp is a moment in one run of a machine's daemon.
type stamp struct {
	Run uint64        `json:"run"`
	At  time.Duration `json:"at"`
}

// stamper makes and reads one run's stamps. Its clock goes on while the process is paused.
type stamper struct {
	run   uint64
	began time.Time
}

func newStamper() stamper { return stamper{rand.Uint64(), time.Now()} }

func (s stamper) now() *stamp { return &stamp{s.run, time.Since(s.began)} }

// permit is the time until which a command may be carried out. It is safe for one writer and any number of readers.
type permit struct {
	stamper
	until atomic.Int64 // on the stamper's clock
}

// extend takes the stamps in a command, most of which are other machines'.
func (p *permit) extend(stamps []stamp) {
	for _, s := range stamps {
		if s.Run == p.run {
			p.until.Store(max(p.until.Load(), int64(s.At+stampLife)))
		}
	}
}

func (p *permit) check() error {
	if p.now().At >= time.Duration(p.until.Load()) {
		return errStale
	}
	return nil
}

// changesStore reports whether a command needs a stamp.
func (c command) changesStore() bool { return c.Manage != nil && c.Manage.Action != inventory.List }

// Afterlife is how long after a command has been cut short a machine may still begin to act on it, if its plan says that it has begun.
const Afterlife = stampLife
