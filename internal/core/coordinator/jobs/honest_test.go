package jobs_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/jobs"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A peer hangs up on a message that it cannot accept, and bans its sender.
func TestPeersAcceptWhatIsSaidOfAnyRequestOrError(t *testing.T) {
	now := time.Unix(1e9, 0)
	huge := jobs.NewJob(now, 1)
	for i := range 100 {
		huge.Want(now, []source.Entry{{Path: fmt.Sprint(i), Key: source.Key{Size: source.MaxSize}}})
	}
	long := strings.Repeat("é", 100_000)
	for name, m := range map[string]wire.Message{
		"a release of 400 TiB": &wire.JobReport{Jobs: []wire.Job{huge.Describe(now)}},
		"a long problem":       &wire.Answer{Problem: errcode.New(errcode.Unavailable, "%s; try again", long)},
		"any long error":       &wire.Report{Returns: []wire.Return{{Problem: errcode.From(fmt.Errorf("redirected to %s", long))}}},
	} {
		var buf bytes.Buffer
		err := wire.Encode(&buf, m)
		if err == nil {
			_, err = wire.Decode(buf.Bytes()[0], buf.Bytes()[wire.HeaderLength:])
		}
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
