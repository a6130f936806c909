package node_test

import (
	"bytes"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/lab/hub"
)

func TestANodeRecognisesOnlyARightCopyThatTheCallerMayAskAbout(t *testing.T) {
	t.Parallel()
	for _, private := range []bool{false, true} {
		content := hub.Repo{Name: model, Files: []hub.File{{Path: "model.bin", Size: 1<<20 + 1}}}
		if private {
			content.Access, content.Tokens = hub.Private, []string{"guest"}
		}
		s := startSite(t, hub.Config{Repos: []hub.Repo{content}}, 1)
		n := s.nodes[0]
		must(n.tryPull(t.Context(), model, "guest"))
		data, key := s.content("model.bin")
		root := n.Root(key)
		recognises := func(key source.Key, root manifest.Hash, data []byte, operator bool) bool {
			return n.Recognises(t.Context(), key, root, n.write("copy", data), operator, nil)
		}
		if !recognises(key, root, data, true) || recognises(key, root, data, false) == private {
			t.Errorf("with private %v, a right copy is recognised for the wrong callers", private)
		}
		if recognises(key, manifest.Hash{1}, data, true) || recognises(source.Key{Kind: key.Kind, Size: key.Size}, root, data, true) {
			t.Error("a copy is recognised under another root or key")
		}
		if recognises(key, root, data[:len(data)-1], true) {
			t.Error("a short copy is recognised")
		}
		for _, at := range []int{0, len(data) / 2, len(data) - 1} {
			changed := bytes.Clone(data)
			if changed[at]++; recognises(key, root, changed, true) {
				t.Errorf("a copy that differs at byte %d is recognised", at)
			}
		}
	}
}
