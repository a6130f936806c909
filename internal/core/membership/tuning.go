package membership

import (
	"math"
	"time"
)

// Forever is a wait that never ends.
const Forever = time.Duration(math.MaxInt64)

// Defaults for the durations in Config.
const (
	DefaultDeadAfter    = time.Minute
	DefaultGiveUpAfter  = 10 * time.Minute
	DefaultSplitWait    = Forever
	DefaultRestartGrace = 10 * time.Second
)

const (
	// retryPause is the time between two attempts to reach one address.
	retryPause = 250 * time.Millisecond
	// discoveryWait is how long a node that starts a site waits for a running site to find it. The running site
	// probes a missing seed several times within it. Every first boot pays this wait, so it is short.
	discoveryWait = 600 * time.Millisecond
	// probePause is the time between two probes of an absent node that is not a seed.
	probePause = 2 * retryPause
	// probeTimeout is how long a probe waits for an answer. TCP repeats a lost handshake after a second, so a new
	// probe is as good as a longer wait.
	probeTimeout = time.Second
	// acceptedProbeTimeout replaces it once the other machine has accepted the connection, unless its daemon seems paused.
	acceptedProbeTimeout = 10 * time.Second
	// goodbyeWait is the longest that the answer to a goodbye is held back. A small site misses a member within it.
	goodbyeWait = 1500 * time.Millisecond
	// maxLag bounds what a node concludes about its own link from answers that came late.
	maxLag = 3 * time.Second
)

const (
	// seedProbers is how many members, from the head of the line, probe missing seeds. The coordinator alone is not
	// enough, because it may be the node that is paused or cut off.
	seedProbers = 16
	// maxProbes is how many probes one node has open at a time. Beyond that it starts minProbes in each probeTimeout.
	maxProbes = 16
	minProbes = 2
	// maxTombstones is how many dead members are still probed. Reaching any one of them is enough to join two sides
	// of a split that have declared each other dead. All but the freshTombstones latest take turns, one in each probePause.
	maxTombstones   = 256
	freshTombstones = 16
	// maxMissingSeeds is how many seeds are probed at the pace that finds a wiped one in time. A name may list a whole site.
	maxMissingSeeds = 16
	// smallSite is the most members that are all sent a change of votes at once, and not in their next heartbeats.
	smallSite = 8
	// heirs is how many at the head of the line must know of an addition, since a successor starts from its own roster.
	heirs = 4
	// maxGoodbyes is how many waiting goodbyes one tick looks at.
	maxGoodbyes = 1024
	// maxRepeats is how often a leaver begins its goodbye again, because its session has ended while it saved the answer.
	maxRepeats = 3
	// strayPatience is how many times Config.DeadAfter a member that answers probes has to join. Its link may be slow.
	strayPatience = 3
	// maxDoublings limits how many silent candidates a search waits for at once: 1 at first, and 64 in the end.
	maxDoublings = 6

	// These limit the memory that other nodes can make this one use.
	maxMembers   = 1 << 16
	maxHints     = 64
	maxChangelog = 4096
)

// LargestSite is the most members that a coordinator admits.
const LargestSite = 1 << 14

// These are for large sites; see steward.go.
const (
	// If 90% of a site is lost, the head of the line has a survivor 999 times in 1,000. If half is lost, all the stewards are
	// among them once in 16 million times.
	defaultHead     = 64
	defaultStewards = 24
	defaultCrowd    = 256
	// A leader offers to carry fullGroup sessions, and takes maxGroup, since more may have had its offer. The stewards alone
	// have room for the largest site.
	fullGroup, maxGroup = 700, 1024
	// groupPulse is how often a leader shows its members that it is alive.
	groupPulse = time.Second
	// vanishTime is how long a leader, or the machine of one of its members, may be silent before their sessions are ended.
	vanishTime = 4 * groupPulse
	// groupPatience is how long they wait for one that seeks a coordinator, beyond its own timeout.
	groupPatience = 10 * time.Second
	// leaderPatience is how long a node that knows of a coordinator looks for a leader, before it joins directly. In a
	// larger site it looks for longer, since that has more leaders, and its coordinator less time.
	leaderPatience = 10 * time.Second
	// A leader has standbyLinks ready, and looks at them once in each standbyPause.
	standbyLinks, standbyPause = 2, 2 * time.Second
	// When rushSize members join between two briefings, the watchers allow for late heartbeats for rushLife.
	rushSize, rushLife = 32, 5 * time.Second
	// watchedAs is the size of site whose timeouts the stewards keep, however large theirs is.
	watchedAs = 500
	// gathersAs is the size of site that takes as long as any larger one to gather at a new coordinator, since members watch their leaders.
	gathersAs = 2000
	// roundShare is the part of the site that must have changed for a round to begin early.
	roundShare = 32
	// maxNews is how many heartbeats one tick sends ahead of their time.
	maxNews = 2000
	// maxAcquainted is how many members are sent their acquaintances in one pulse.
	maxAcquainted = 100
	// crowdStride is the search.stride of a node that has never been in its site, and so may be one of thousands.
	crowdStride = 2 * time.Second
	// swampedPatience outlasts two repeats of a TCP handshake that a full queue has dropped.
	swampedPatience = 4 * time.Second
	// fullPause is the least time for which a node stays away from a site that is full.
	fullPause = 10 * time.Second
	// tickMargin allows for the time between two ticks.
	tickMargin = 100 * time.Millisecond
)

// These decide when an uplink is too slow for a coordinator; see uplink.go.
const (
	// uplinkReviewPause is the time between two reviews of the uplinks.
	uplinkReviewPause = 750 * time.Millisecond
	// minSessionBytes is the least that a session must be able to carry for each heartbeat. It is about three of them.
	minSessionBytes = 256
	// ordinaryRate, in bytes a second, is a median uplink at which a member whose suppliers all crawl is itself to blame.
	ordinaryRate = 1 << 20
	// uplinkTrial is longer than a node takes to try an uplink again that it has found slow.
	uplinkTrial = 8 * time.Second
	// stepDownFor is how long a node that has stepped down stays at the end of the line. Its link may have recovered.
	stepDownFor = 10 * time.Minute
	// maxSteppedDown ends the search for a better coordinator in a site whose links are all too slow.
	maxSteppedDown = 6
	// lineHead is how many members can matter in a takeover: the coordinator, its replicas and a spare.
	lineHead = 5
)

// These lengthen the report interval on thin links.
const (
	// reportBytes is the size of a report on the wire during a download.
	reportBytes = 250
	// reportShare keeps all reports to a twelfth of the coordinator's link.
	reportShare = 12
	// maxStretch is how many usual intervals may be added. Silence takes longer to notice in proportion.
	maxStretch = 2
	// maxUsualInterval bounds the interval, unless the coordinator is starved.
	maxUsualInterval = 10 * time.Second
)

// reportInterval is how often each member reports. It grows with the site, so that the coordinator receives a
// bounded number of reports a second.
func reportInterval(members int) time.Duration {
	return min(max(250*time.Millisecond, time.Duration(members)*time.Millisecond), maxUsualInterval)
}

// silenceTimeout is how long either end of a session waits before it works around the other. It can be short because
// that is cheap to undo, unlike declaring a member dead.
func silenceTimeout(interval time.Duration) time.Duration { return 2*interval + 600*time.Millisecond }

// replyTimeout is how long a node has to say whom it follows. It grows with the site, because all members ask the
// same successor at once. Beyond some size, more members only make larger groups.
func replyTimeout(members int) time.Duration {
	return 600*time.Millisecond + time.Duration(min(members, gathersAs))*2*time.Millisecond
}
