package s3

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

func TestAnObjectUnderKMSIsOnlyForThoseWhoMayDecryptIt(t *testing.T) {
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		refuse := func(code string) {
			w.WriteHeader(http.StatusForbidden)
			_, _ = io.WriteString(w, "<Error><Code>"+code+"</Code></Error>")
		}
		switch {
		case r.URL.Query().Has("uploads"):
			refuse("AccessDenied")
		case r.URL.Query().Has("list-type"):
			_, _ = io.WriteString(w, "<ListBucketResult>")
			if r.FormValue("prefix") == "step/" {
				_, _ = io.WriteString(w, "<Contents><Key>step/a.bin</Key><ETag>1</ETag></Contents><Contents><Key>step/old.bin</Key><ETag>1</ETag></Contents>")
			}
			_, _ = io.WriteString(w, "</ListBucketResult>")
		case r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, "old.bin"):
			refuse("InvalidObjectState")
		case r.Method == http.MethodGet && !strings.Contains(r.Header.Get("Authorization"), "Credential=reader"):
			refuse("AccessDenied")
		default:
			w.Header().Set("ETag", `"1"`)
			w.Header().Set("X-Amz-Server-Side-Encryption", "aws:kms")
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader("weights"))
		}
	}))
	defer store.Close()
	for name, archived := range map[string]int{"s3://b/step/a.bin": 0, "s3://b/step/": 1} {
		lookUp := func(who string) (source.Listing, error) {
			return newClient(t).Lookup(t.Context(), source.Target{URL: name}, tokenOf(account{Endpoint: store.URL, AccessKey: who, SecretKey: "s"}), nil)
		}
		if _, err := lookUp("stranger"); !errcode.Is(err, errcode.Denied) {
			t.Errorf("%s: a stranger got %v", name, err)
		}
		if l, err := lookUp("reader"); err != nil || len(l.Files) != 1 || len(l.Unfit) != archived {
			t.Errorf("%s: a reader got %+v, %v", name, l, err)
		} else if err := l.Refuse(source.Filter{}); archived > 0 && (err == nil || strings.Contains(err.Error(), "names of files")) {
			t.Errorf("%s: the archived object gave %v", name, err)
		}
	}
}
