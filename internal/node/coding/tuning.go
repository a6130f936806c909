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

// What is remembered of a file's header: 32 bytes for each tensor that is worth a delta.
const (
	// Of a file with more than fewTensors, the memory is at most 0.8% of the size. If need be, the tensors shorter than
	// bytesPerTensor are left out. They still get the base of the tensors around them.
	fewTensors     = 32 << 10
	bytesPerTensor = 4 << 10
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
	// regionLength is how much a link sends with the bases that it has chosen, before it compares them again.
	regionLength = 32 << 20
	// maxSurprise is how many times further than its probe a base may be, before it is compared again at once.
	maxSurprise = 4
	// maxChosen is how many bases a link keeps to, for a file that was cut from several.
	maxChosen = 8
	// maxRunnersUp is how many related bases that have never won are compared again.
	maxRunnersUp = 4
	// Where no base is related, each is tried freeRetries times more, and then one for each bytesPerRetry that is sent.
	// Probes then cost about 2% of sending a file that has no base.
	freeRetries   = 3
	bytesPerRetry = 512 << 10
	// restPerBase is how many bytes a link sends after a search has failed, for each base that the next must look at.
	restPerBase = 1 << 10
	// maxOpenFiles bounds the files that a link remembers, and those whose searches a node does.
	maxOpenFiles = 1024
	// searchTime is how long one frame may wait for bases to be read for the first time. The rest are read for
	// later frames, so that a link does not look stalled while a cold disk seeks to a thousand files.
	searchTime = 200 * time.Millisecond
)

// Which deltas are kept, to be passed on as they are.
const (
	// maxKeptBytes holds the deltas of 4 to 11 GB of weights, of which 2% have changed. The cache takes no more than one
	// memoryShare'th of the memory that the process has when it starts.
	maxKeptBytes = 128 << 20
	memoryShare  = 16
	// leastKeptGain is how many times shorter than its bytes a delta must be.
	leastKeptGain = 4
	// deltaOverhead is about what the cache's own records of a delta take.
	deltaOverhead = 320
	// keepTime is how long the cache lasts after the last delta was added.
	keepTime = 30 * time.Second
)
