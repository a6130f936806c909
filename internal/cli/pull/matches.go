package pull

import (
	"context"
	"os"

	"golang.org/x/sync/semaphore"

	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

const (
	// minCompared is the size from which asking the node to check a file is cheaper than a hash.
	minCompared = 4 << 20
	// maxCompared is how many files the node is asked to check at once. Each takes one of the user's connections.
	maxCompared = 4
)

var comparing = semaphore.NewWeighted(maxCompared)

// matches reports whether a file starts with the source's content. It is hashed unless the node recognises it.
func (s Source) matches(ctx context.Context, file *os.File) (bool, error) {
	if s.isRecognised(ctx, file) {
		return true, nil
	}
	return storage.Content{Size: s.Size, Root: s.Root, ID: s.ID}.IsIn(ctx, file, s.hashers)
}

func (s Source) isRecognised(ctx context.Context, file *os.File) bool {
	worthAsking := s.node.Data != "" && s.Size >= minCompared && !s.Root.IsZero() && vfs.OnlyThisMachine(file)
	if !worthAsking || comparing.Acquire(ctx, 1) != nil {
		return false
	}
	defer comparing.Release(1)
	return s.node.Recognises(ctx, s.Key, s.Root, file)
}
