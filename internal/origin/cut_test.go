package origin

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

func TestABodyThatEndsByClosingNeedsOtherEvidence(t *testing.T) {
	t.Parallel()
	const whole, cut = "123456789", "1234"
	const checksum = "Content-MD5: " + digitsMD5InB64 + "\r\n"
	for name, c := range map[string]struct {
		body, header, headersOfHead string
		digest                      bool
		want                        errcode.Kind
	}{
		"none":                     {body: cut, want: errcode.Invalid},
		"a size":                   {body: whole, headersOfHead: "Content-Length: 9\r\n"},
		"a size that is not met":   {body: cut, headersOfHead: "Content-Length: 9\r\n", want: errcode.Unavailable},
		"a size that is passed":    {body: cut, headersOfHead: "Content-Length: 2\r\n", want: errcode.Invalid},
		"a checksum":               {body: whole, header: checksum},
		"a checksum of more bytes": {body: cut, header: checksum, want: errcode.Corrupt},
		"a digest":                 {body: whole, digest: true},
		"a digest of more bytes":   {body: cut, digest: true, want: errcode.Corrupt},
	} {
		t.Run(name, func(t *testing.T) {
			target := source.Target{URL: serve(t, func(w http.ResponseWriter, r *http.Request) {
				conn, _, err := http.NewResponseController(w).Hijack()
				if err != nil {
					t.Error(err)
					return
				}
				defer conn.Close()
				if r.Method == http.MethodHead {
					fmt.Fprintf(conn, "HTTP/1.0 200 OK\r\n%s%s\r\n", c.header, c.headersOfHead)
				} else {
					fmt.Fprintf(conn, "HTTP/1.0 200 OK\r\n%s\r\n%s", c.header, c.body)
				}
			}) + "/model.bin"}
			if c.digest {
				target = target.Stating(sha256.Sum256([]byte(whole)))
			}
			got, err := fetchURL(t, newClient(t, "http://hub.invalid"), target.URL)
			if wantKind(t, err, c.want); err == nil && string(got) != whole {
				t.Errorf("got %q", got)
			}
		})
	}
}
