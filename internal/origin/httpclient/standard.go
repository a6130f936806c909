package httpclient

import (
	"maps"
	"net/http"
	"strings"
)

// Standard returns the client in the form that libraries take. A hop that gets no response fails as in [Client.Send], with
// r's subject. Whoever uses it decides which headers follow a redirect.
func (c *Client) Standard(r Request) *http.Client { return &http.Client{Transport: standard{c, r}} }

type standard struct {
	client  *Client
	request Request
}

func (s standard) RoundTrip(hop *http.Request) (*http.Response, error) {
	if s.request.Handed {
		if err := s.client.checkHanded(hop.Context(), s.request, hop.URL); err != nil {
			return nil, err
		}
	}
	hop = hop.Clone(hop.Context())
	maps.Copy(hop.Header, commonHeaders())
	hop.Header.Del("Referer") // It may be a signed link.
	resp, err := s.client.roundTrip(hop)
	if err != nil {
		_, s.request.Secret, _ = strings.Cut(hop.Header.Get("Authorization"), " ")
		return nil, s.request.unreachable(hop.Context(), hop.URL, err)
	}
	mendStatus(resp)
	return resp, nil
}
