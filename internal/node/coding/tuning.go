package coding

import "time"

// Which files are bases.
const (
	// minFileSize leaves out the files for which the search for a base could cost more than it saves.
	minFileSize = 1 << 20
	// A pass over the store's records is followed by a pause in proportion to their number, which may be 100,000.
	relistPerFile  = 100 * time.Microsecond
	maxRelistPause = time.Second
	// distrustTime is how long a base that failed is not offered. The fault may be in the sender's copy,
	// so it gets another chance with a later release.
	distrustTime = 10 * time.Minute
	// headerGrowth is how much the sizes of two versions of a shard may differ, for the guess that they are related.
	headerGrowth = 64 << 10
)

// What is remembered of a file's header: a few bytes for each tensor that is worth a delta.
const (
	minTensorSize = 4 << 10
	maxTensors    = 8192
	// maxHeaders bounds the headers that all links share, and maxHeaderReads those that are being read at once.
	maxHeaders     = 256
	maxHeaderReads = 2
	// rereadPause is how many times longer than a failed reading of a header took a link waits before the next.
	rereadPause = 20
)

// How a base is chosen.
const (
	// probeLength holds 2,048 weights, of which one step of training changes about 25. That is enough to tell
	// the last checkpoint from the one before.
	probeLength = 4 << 10
	// minProbeLength is the least that says anything.
	minProbeLength = 256
	// maxCandidates is how many versions of a tensor are compared, the most recently used first.
	maxCandidates = 32
	// regionLength is how much of a tensor one choice covers. Probing then costs under 1% of the reading.
	regionLength = 32 << 20
	// maxChoices and maxOpenFiles bound what one link remembers.
	maxChoices   = 1024
	maxOpenFiles = 32
	// headerTime is how long one frame may wait for the headers of bases to be read. The rest are read for
	// later frames, so that a link does not look stalled while a cold disk seeks to a thousand files.
	headerTime = 50 * time.Millisecond
)
