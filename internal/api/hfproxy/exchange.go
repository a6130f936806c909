package hfproxy

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/listings"
	"github.com/kettle-swarm/kettle/internal/source"
)

// pollPause is how often a waiting request checks a condition for which there is no channel.
const pollPause = 20 * time.Millisecond

// errSlow ends a wait that has run out of time.
var errSlow = errors.New("the file is still on its way")

// exchange is one request and its response.
type exchange struct {
	*Mirror
	w http.ResponseWriter
	r *http.Request
	// begun is set once the status has been sent. After that, an error can only be reported by cutting the connection.
	begun bool
	// reserve has the next bytes of the body. They are checked, and count as sent.
	reserve bytes.Buffer
	// asked is the target by which the hub was asked for the listing that the response rests on.
	asked source.Target
	// held is set if the listing is one that a job holds. Such a response never waits for the hub.
	held bool
	// stopping is the mirror's signal to stop waiting, for the requests that clients repeat. It is nil for the others.
	stopping <-chan struct{}
	// sentAway is set once the client has been told to come back after a restart.
	sentAway bool
	// cut is set, by another goroutine, when the response has had its time to finish.
	cut atomic.Bool
}

// ownURL returns the mirror's address as the caller knows it. Clients send their token there, so it must not lead out of a proxy's TLS.
func (x *exchange) ownURL() string {
	for _, header := range []string{"X-Forwarded-Proto", "Forwarded"} {
		if slices.ContainsFunc(x.r.Header.Values(header), saysHTTPS.MatchString) {
			return "https://" + x.r.Host
		}
	}
	return "http://" + x.r.Host
}

var saysHTTPS = regexp.MustCompile(`(?i)(^|,\s*|\bproto="?)https\b`)

func (x *exchange) token() string {
	scheme, token, _ := strings.Cut(x.r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

// await waits until ready is closed or poll, if there is one, reports true. Meanwhile it keeps the client from timing
// out, without sending a final status.
func (x *exchange) await(ready <-chan struct{}, poll func() bool, deadline <-chan time.Time) error {
	var beats, polls <-chan time.Time
	if x.begun {
		deadline = nil // The client can no longer be told to ask again.
	}
	if x.begun || x.needsHeartbeat() {
		beats = time.Tick(x.timing.heartbeat)
	}
	if poll != nil {
		polls = time.Tick(pollPause)
	}
	for {
		select {
		case <-ready:
			return nil
		case <-polls:
			if poll() {
				return nil
			}
		case <-beats:
			x.beat()
		case <-deadline:
			return errSlow
		case <-x.stopping:
			return errStopping
		case <-x.r.Context().Done():
			return x.r.Context().Err()
		}
	}
}

// beat gives the client a sign of life.
func (x *exchange) beat() {
	if !x.begun {
		x.w.WriteHeader(http.StatusContinue)
	} else if control := http.NewResponseController(x.w); x.mayGoOn() {
		_, _ = x.w.Write(x.reserve.Next(1)) // The next write fails too.
		_ = control.Flush()
	}
}

// mayGoOn gives the response time for another write, unless it has been cut.
func (x *exchange) mayGoOn() bool {
	_ = http.NewResponseController(x.w).SetWriteDeadline(time.Now().Add(stallTimeout))
	return !x.cut.Load()
}

// needsHeartbeat reports whether the client is Python's, which has short timeouts and ignores "100 Continue". Node's
// fetch has long timeouts, and fails if it gets one.
func (x *exchange) needsHeartbeat() bool { return x.r.ProtoAtLeast(1, 1) && x.isPython() }

func (x *exchange) isPython() bool {
	return strings.Contains(strings.ToLower(x.r.UserAgent()), "python")
}

// isKettle reports whether the client is Kettle itself, which checks a file against its Xet hash.
func (x *exchange) isKettle() bool { return x.r.UserAgent() == "kettle" }

func (x *exchange) set(name, value string) { x.w.Header().Set(name, value) }

func (x *exchange) reply(status int, value any) {
	body, _ := json.Marshal(value) // only plain data is passed
	x.set("Content-Type", "application/json")
	x.set("Content-Length", strconv.Itoa(len(body)))
	x.w.WriteHeader(status)
	_, _ = x.w.Write(body)
}

// redirect sends the client to another path of this server.
func (x *exchange) redirect(location string) {
	x.set("Location", location)
	x.set("Cache-Control", "no-store")
	x.w.WriteHeader(http.StatusTemporaryRedirect)
}

// refusal is an error in the hub's format. Clients choose their exception by its code.
type refusal struct {
	status        int
	code, message string
}

func (r refusal) Error() string { return r.message }

// invalidToken is how the hub tells a token that it does not know from a repository that it does not show.
const invalidToken = "Invalid credentials in Authorization header"

// absent says that a commit has no such path. Clients cache that for good, so it may be sent only if the hub itself has
// said so.
func (x *exchange) absent(commit, path string) error {
	x.set("X-Repo-Commit", commit)
	return refusal{http.StatusNotFound, "EntryNotFound", strconv.Quote(path) + " does not exist in commit " + commit}
}

func (x *exchange) fail(err error) {
	if x.begun || x.r.Context().Err() != nil {
		panic(http.ErrAbortHandler) // which is how a handler cuts its connection
	}
	r, ok := errors.AsType[refusal](err)
	switch {
	case errors.Is(err, errStopping):
		r = x.sendAway()
	case errors.Is(err, listings.ErrOwnName):
		r = refusal{status: http.StatusForbidden, message: err.Error()}
	case !ok && errcode.From(err).RetryAfter > 0:
		r = x.askToWait(errcode.From(err).RetryAfter, "hub", errcode.From(err).Message)
	case !ok:
		r = refuse(errcode.From(err), x.token() == "")
	}
	if r.code != "" {
		x.set("X-Error-Code", r.code)
	}
	x.set("X-Error-Message", r.message)
	x.reply(r.status, map[string]string{"error": r.message})
}

// askToWait returns the refusal after which this client waits for a pause, and asks again. For a GET, huggingface_hub 1.x retries
// only a 429, and 0.x only a 503. The policy names the limit.
func (x *exchange) askToWait(pause time.Duration, policy, message string) refusal {
	seconds := int(math.Ceil(pause.Seconds()))
	r := refusal{status: http.StatusServiceUnavailable, message: message}
	x.set("Retry-After", strconv.Itoa(seconds))
	if agent := x.r.UserAgent(); strings.Contains(agent, "hf_hub/") && !strings.Contains(agent, "hf_hub/0.") {
		r.status = http.StatusTooManyRequests
		x.set("RateLimit", fmt.Sprintf(`%q;r=0;t=%d`, policy, seconds))
	}
	return r
}

func refuse(why *errcode.Error, anonymous bool) refusal {
	r := refusal{status: http.StatusBadGateway, message: why.Message}
	switch why.Kind {
	case errcode.RepoNotFound:
		r.status, r.code = http.StatusNotFound, "RepoNotFound"
	case errcode.RevisionNotFound:
		return refusal{http.StatusNotFound, "RevisionNotFound", why.Message}
	case errcode.Denied:
		r.status = http.StatusUnauthorized
		if why.OverAllowance {
			return refusal{http.StatusPaymentRequired, "EgressLimitReached", why.Message}
		}
		if why.Gated {
			r.status, r.code = http.StatusForbidden, "GatedRepo"
		} else if anonymous { // The hub's bare 401 means this, and Python infers it only over HTTPS.
			r.code = "RepoNotFound"
		}
	case errcode.NoSpace:
		r.status = http.StatusInsufficientStorage
	case errcode.Disk:
		r.status = http.StatusInternalServerError
	case errcode.Unavailable, errcode.Throttled:
		r.status = http.StatusServiceUnavailable
	}
	if anonymous && r.code != "" {
		r.status = http.StatusUnauthorized
	}
	return r
}
