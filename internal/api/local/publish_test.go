package local

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
)

// partTaker records the part that it is asked to publish.
type partTaker struct {
	Namer
	target source.Target
	part   source.Part
}

func (p *partTaker) Publish(_ context.Context, target source.Target, part source.Part, _ source.Shards, _ []Addition, _ bool,
	_ func(string), _ func() error,
) (Publication, error) {
	p.target, p.part = target, part
	return Publication{}, nil
}

// A publish waits while its site is upgraded, and then sends its request again, to the new daemon.
func TestAPartFromACommandThatOutlastsAnUpgradeIsPublished(t *testing.T) {
	const sent = `{"publish":{"files":0,"folder":true,"name":"","part_of":"team/run@s1","part":{"index":2,"count":3}}}`
	var r request
	if err := json.Unmarshal([]byte(sent), &r); err != nil {
		t.Fatal(err)
	}
	var node partTaker
	if _, err := new(exchange).actOnName(t.Context(), &node, r, nil); err != nil {
		t.Fatal(err)
	}
	if node.target.String() != "team/run@s1" || node.part != (source.Part{Index: 2, Count: 3}) {
		t.Errorf("the node was asked for part %v of %v", node.part, node.target)
	}
}
