package source

import (
	"net/url"
	"strings"
)

// HubName returns the name under which machines share a hub's listings: the name that the operator has given, or else
// the host and port of the hub's URL. Case does not count, and port 443 is left out.
func HubName(given, hubURL string) string {
	if u, err := url.Parse(hubURL); given == "" && err == nil {
		if given = u.Host; u.Scheme == "http" && u.Port() == "" {
			given += ":80"
		}
	}
	return strings.TrimSuffix(strings.ToLower(given), ":443")
}
