package listings

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestADownloadAnswersOnlyTheSameQuestionFromBeforeItsEnd(t *testing.T) {
	ended := &wire.Answer{Asked: time.Now().Add(-3 * time.Hour), Lasted: 2 * time.Hour}
	r := &resolver{downloads: []*wire.Answer{ended}}
	if r.lastDownload(wire.Question{}, 2*time.Hour) != ended {
		t.Error("a pull that overlapped it does not share it")
	}
	if r.lastDownload(wire.Question{}, time.Minute) == ended || r.lastDownload(wire.Question{Credential: Credential{1}}, 2*time.Hour) == ended {
		t.Error("a later pull, or another caller's, shares it")
	}
}
