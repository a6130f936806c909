package origin

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

func TestAnETagIsNotTakenInTheSecondOfItsFilesWrite(t *testing.T) {
	t.Parallel()
	written := sync.OnceValue(time.Now)
	server := serve(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", fmt.Sprintf(`"%x-4"`, written().Unix()))
		w.Header().Set("Date", written().UTC().Format(http.TimeFormat))
		http.ServeContent(w, r, "", written(), strings.NewReader("data"))
	})
	_, err := newClient(t, "http://hub.invalid").Lookup(t.Context(), source.Target{URL: server + "/m.bin"}, "", nil)
	must(t, err)
	if time.Now().Unix() == written().Unix() {
		t.Error("another write could still have the ETag that names these bytes")
	}
}
