package hfproxy

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
)

// isOutsideSwarm reports whether a path is about datasets, spaces or the account.
// HF_ENDPOINT moves those too, and a training script must not break for it.
func isOutsideSwarm(parts []string) bool {
	// Some servers unescape a path before they resolve its dots, and some take a backslash for a slash. A relayed path
	// must not lead out of the hub on any of them.
	isSeparator := func(r rune) bool { return r == '/' || r == '\\' }
	if slices.Contains(strings.FieldsFunc(strings.Join(parts, "/"), isSeparator), "..") {
		return false
	}
	for _, prefix := range []string{"api", "resolve-cache"} {
		if len(parts) > 1 && parts[0] == prefix {
			parts = parts[1:]
		}
	}
	return parts[0] == "datasets" || parts[0] == "spaces" || len(parts) == 1 && parts[0] == "whoami-v2"
}

// passThrough returns a handler that relays requests to the hub and nowhere else.
// Redirects go back to the client, so content does not pass through the node.
func passThrough(hubURL string) http.Handler {
	hub, _ := url.Parse(hubURL) // The node has checked it.
	return &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(hub) },
		ModifyResponse: func(r *http.Response) error {
			r.Header.Set("Content-Security-Policy", "sandbox") // A dataset's page must not run as ours.
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, r *http.Request, _ error) {
			(&exchange{w: w, r: r}).fail(refusal{status: http.StatusBadGateway, message: "the hub does not answer, and only models come from peers"})
		},
	}
}
