package hfproxy

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/api"
	"github.com/kettle-swarm/kettle/internal/errcode"
)

// A client asks for a release file by file, so a line that was logged is not repeated for logMemory.
const (
	logMemory = 10 * time.Minute
	maxLogged = 1 << 12
)

// logLine is a delivery or a refusal.
type logLine struct{ message, by, release, version string }

func newLogged() *ttlcache.Cache[logLine, struct{}] {
	return ttlcache.New(ttlcache.WithTTL[logLine, struct{}](logMemory), ttlcache.WithCapacity[logLine, struct{}](maxLogged),
		ttlcache.WithDisableTouchOnHit[logLine, struct{}]())
}

// log writes a line to the daemon's log. A job's endpoint has none, and what it holds has been logged already.
func (x *exchange) log(message, release, version string, details ...any) {
	if x.logged == nil {
		return
	}
	line := logLine{message, api.NameCaller(x.r.Context()), release, version}
	if _, repeated := x.logged.GetOrSet(line, struct{}{}); !repeated {
		x.node.Log().With("by", line.by, "command", "endpoint", "release", release, "version", version).Info(message, details...)
	}
}

func (t *transfer) logDelivery() {
	address, _, _ := strings.Cut(t.listing.URL, "?")
	t.log("delivering files of a release", cmp.Or(t.listing.Repo, address, t.target.ID.String()), t.listing.Commit)
}

// logRefusal logs an error, unless it only says that a commit lacks a file, as clients expect of many that they try.
func (x *exchange) logRefusal(p place, err error) {
	if problem, ok := errors.AsType[*errcode.Error](err); ok && p.repo != "" && problem.Kind != errcode.Invalid && x.r.Context().Err() == nil {
		x.log("refused a request", p.repo, "", "kind", problem.Kind, "error", problem.Message)
	}
}
