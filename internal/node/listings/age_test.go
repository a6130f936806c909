package listings

import (
	"testing"
	"time"
	"unsafe"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestAnAnswerIsRecentThoughTheClockWasSetBackBeforeIt(t *testing.T) {
	asked := time.Now()
	since := asked.Add(-time.Second)
	*(*uint64)(unsafe.Pointer(&since)) += 3600 << 30 // Its wall reading was an hour ahead. The monotonic one stays.
	if !since.Before(asked) || since.Unix() <= asked.Unix() {
		t.Fatal("this version of Go keeps its times in another way")
	}
	answer := &wire.Answer{Question: wire.Question{Target: source.Target{Repo: "org/model", Revision: "main"}}, Asked: asked}
	if !(freshness{since: since, repeated: true}).accepts(answer) {
		t.Error("an answer that was sought after the caller asked is too old")
	}
}
