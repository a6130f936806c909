package node

import "github.com/kettle-swarm/kettle/internal/transport/descriptors"

// pullWindow returns how many of a pull's files are under way at once. A small file from another site takes several
// long round trips, so it takes hundreds of them to fill the link.
func pullWindow() int { return min(max(descriptors.StoredFiles()/2, 16), 384) }

// importsAtOnce returns how many large files are added at once: enough for the cores. Each has a few descriptors, and 2 MiB of buffers.
func importsAtOnce() int { return min(descriptors.PassedFiles()/16, 32) }

// smallAtOnce returns how many small files are added, or handed over by one pull, at once. They mostly wait for a sync, which
// costs little more for hundreds than for one.
func smallAtOnce() int { return min(descriptors.PassedFiles()/4+1, 256) }
