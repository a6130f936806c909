package origin

import (
	"net/http"
	"testing"
)

func TestAProbeTakesAnyAnswer(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusFound, http.StatusNotFound, http.StatusServiceUnavailable} {
		if !newClient(t, serve(t, answer(status, ""))).Probe(t.Context()) {
			t.Errorf("status %d was taken for no answer", status)
		}
	}
	hangUp := func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	if newClient(t, serve(t, hangUp)).Probe(t.Context()) {
		t.Error("a dropped connection was taken for an answer")
	}
}
