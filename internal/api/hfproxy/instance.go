package hfproxy

import (
	"context"
	"io"
	"net/http"
	"slices"
)

// A login profile may set HF_ENDPOINT to the machine's own daemon, which relays a job's writes only if they come by its socket.
// An address has many spellings, so a job asks both ends who they are.

// instancePath is where an endpoint gives a text that no other has.
const instancePath = "/.kettle/instance"

func mayChange(r *http.Request) bool {
	return !reads(r.Method) || slices.Contains(segments(r.URL), "xet-write-token")
}

// usersEndpointIsDaemon reports whether the endpoint that the job's user has set is that of the job's daemon.
func (j *Job) usersEndpointIsDaemon(ctx context.Context) bool {
	theirs := j.other.askInstance(ctx)
	return theirs != "" && theirs == j.daemon.askInstance(ctx)
}

// askInstance returns what a relay's far end has at instancePath, or nothing.
func (m *Mirror) askInstance(ctx context.Context) string {
	const longest = 64
	ctx, cancel := context.WithTimeout(ctx, m.timing.lookup)
	defer cancel()
	r, _ := http.NewRequestWithContext(ctx, http.MethodGet, m.hub.String()+instancePath, nil) // The URL has been parsed.
	resp, err := m.transport.RoundTrip(r)
	if err != nil {
		return ""
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(io.LimitReader(resp.Body, longest))
	if err != nil || resp.StatusCode != http.StatusOK {
		return ""
	}
	return string(text)
}
