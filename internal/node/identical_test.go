package node_test

import (
	"fmt"
	"testing"

	"github.com/kettle-swarm/kettle/internal/node"
)

func TestAFolderOfIdenticalFilesCanBeAdded(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1).nodes[0]
	file, files := n.write("one", []byte("1")), make([]node.Addition, 500)
	for i := range files {
		files[i] = node.Addition{Path: fmt.Sprint(i), File: file}
	}
	if _, err := n.Add(t.Context(), files, true); err != nil {
		t.Error(err)
	}
}
