package names

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/node/call"
)

const (
	// beatPause spaces a keeper's looks at the states of its copies, a coordinator's rounds of repair, and its polls of each other site.
	beatPause = 2 * time.Second
	// callSpacing spaces what all members tell a new coordinator, and what a coordinator tells all members. So neither
	// comes to more than 500 calls a second, whatever the size of the site.
	callSpacing = 2 * time.Millisecond

	// Each of these timeouts is longer than the one before: a member answers at once, a site after asking its voters,
	// and a coordinator after asking the sites.
	memberTimeout = 2 * time.Second
	siteTimeout   = call.SitePatience
	callTimeout   = call.DefaultPatience
	// slowVotersTime is how long a lookup that would otherwise fail waits for voters that are in reach, as on busy machines.
	slowVotersTime = 20 * time.Second
	// retryPatience is how long a request waits for a peer that failed to answer the last time. It is enough for one
	// that is back, and keeps a dead one from slowing every pull.
	retryPatience = 500 * time.Millisecond
	// listLife is how long a list of files that has been found is kept in memory. It outlasts the time between two searches.
	listLife = 3 * callTimeout
	// retryPause spaces the attempts of a command that is waiting.
	retryPause = 100 * time.Millisecond

	// namespaceLife is how long a namespace with nothing in it outlasts the last node that lists it. It lets an
	// operator take back a mistake.
	namespaceLife = time.Hour
	// proposalLife is how long a keeper waits for a publisher that has fallen silent, before it has the proposal lapse.
	proposalLife = time.Minute
	// revivalLife is the same for a tag that has been unpublished, since somebody may be waiting for the room.
	revivalLife = 2 * callTimeout
	// partLife is how long a part of a release is taken to be waiting after its command was last heard.
	partLife = 5 * beatPause
	// stallTime is how long a copy may make no progress before another machine is asked as well.
	stallTime = 30 * time.Second
	// queueTime is the same for a copy on a node whose other copies do make progress, and may be ahead of it.
	queueTime = 10 * stallTime
	// refusalTime is how long a node that failed to get a release is left alone.
	refusalTime = 30 * time.Second
	// trimLife is how long the hashes that were made for trimming a copy count.
	trimLife = time.Hour
	// checkPause spaces a keeper's reviews of its copies, and bounds its pause after a failed fetch.
	checkPause = 5 * time.Second

	// maxSynced is about how many bindings go into one message.
	maxSynced = 4096
	// maxFanOut bounds the calls of one search that are under way.
	maxFanOut = 512
	// maxOrders bounds the copies that a coordinator has made or trimmed in one round.
	maxOrders = 8
	// A keeper removes up to maxDiscards releases in one go, or about maxDiscardedFiles files.
	maxDiscards, maxDiscardedFiles = 64, 2048
	// maxSample is how many nodes stand for a site: as spare keepers, and to ask for its namespaces.
	maxSample = 4
)
