package names

import "time"

// giveUpCommand is how the operator says that a site's missing machines are lost.
const giveUpCommand = "kettle give-up"

const (
	// pollPause spaces a registrar's polls of each member and site. A member that has not been polled for unpolledTime
	// calls the registrar itself.
	pollPause    = 2 * time.Second
	unpolledTime = 3 * pollPause

	// Each of these timeouts is longer than the one before: a member answers at once, a site after asking its members,
	// and a registrar after asking the sites.
	memberTimeout = 2 * time.Second
	siteTimeout   = memberTimeout + 2*time.Second
	callTimeout   = siteTimeout + 2*time.Second
	// retryPatience is how long a request waits for a peer that failed to answer the last time. It is enough for one
	// that is back, and keeps a dead one from slowing every pull.
	retryPatience = 500 * time.Millisecond
	// headCountLife is how long a majority's answers let the registrar speak for its site. It bounds the polls that a
	// crowd of lookups can cause. A change that some member has missed is confirmed only after that long.
	headCountLife = retryPatience / 2
	// leaveTime is how long a node that is stopping looks for a member to hand its table to.
	leaveTime = memberTimeout
	// takeoverTime is how long it first waits for a lost coordinator to be replaced.
	takeoverTime = 3 * time.Second
	// skipTime is how long a member that did not answer is passed over as the registrar.
	skipTime = 10 * time.Second
	// maxHops ends a request that goes round between nodes which disagree on the registrar.
	maxHops = 3
	// linkLife is how long a link is kept without a call.
	linkLife = 5 * pollPause
	// retryPause spaces the attempts of a command that is waiting.
	retryPause = 100 * time.Millisecond

	// namespaceLife is how long a namespace with nothing in it outlasts the last node that lists it. It lets an
	// operator take back a mistake.
	namespaceLife = time.Hour
	// proposalLife is how long a keeper holds the files of a publish that has not been heard from.
	proposalLife = time.Minute
	// stallTime is how long a copy may make no progress before another machine is asked as well.
	stallTime = 30 * time.Second
	// queueTime is the same for a copy on a node whose other copies do make progress, and may be ahead of it.
	queueTime = 10 * stallTime
	// refusalTime is how long a node that failed to get a release is left alone.
	refusalTime = 30 * time.Second
	// trimLife is how long the hashes that were made for trimming a copy count.
	trimLife = time.Hour
	// checkPause spaces a keeper's looks at its files.
	checkPause = 5 * time.Second

	// maxSynced is about how many bindings go into one message.
	maxSynced = 4096
	// maxServing bounds the requests that other nodes can have this one work on.
	maxServing = 4096
	// maxFanOut bounds the calls of one search that are under way.
	maxFanOut = 128
	// maxOrders bounds the copies that a registrar has made or trimmed in one round.
	maxOrders = 8
	// maxRechecks is how many releases a keeper checks at once as it starts. After a crash, that hashes them.
	maxRechecks = 2
	// maxSample is how many nodes stand for a site: as contacts, as spare keepers, and to ask for its namespaces.
	maxSample = 4
)
