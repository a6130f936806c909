package source

import (
	"net/url"
	"strings"
)

// HubName returns the name under which machines share a hub's listings: the name that the operator has given, or else
// the host, port and path of the hub's URL. Case counts only in the path. Port 443 and a final slash are left out.
func HubName(given, hubURL string) string {
	if u, err := url.Parse(hubURL); given == "" && err == nil {
		if given = u.Host; u.Scheme == "http" && u.Port() == "" {
			given += ":80"
		}
		given += u.EscapedPath()
	}
	host, path, _ := strings.Cut(given, "/")
	return strings.TrimRight(strings.TrimSuffix(strings.ToLower(host), ":443")+"/"+path, "/")
}
