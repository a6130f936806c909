// Package local is how commands talk to the node on their machine: a typed
// client and server over a Unix socket in the data folder.
//
// Every user of the machine may connect, so the node never opens a path that a
// caller names, and never believes a listing that a caller sends. Files cross
// the socket as open descriptors, and a caller can only choose from the listing
// that the node resolved for it, with its token, on the same connection.
//
// A connection carries one exchange, and hanging up cancels it:
//
//	status                → status
//	hub                   → hub
//	endpoint              → endpoint
//	add, then each file   → id
//	publish, then each file → waiting…, stored
//	    then keep         → waiting…, publication
//	unpublish, retire, tags or drain → waiting…, publication
//	expand                → waiting…, id
//	compare, then a file  → same
//	manage                → report
//	yield                 → (the end of the connection)
//	resolve               → waiting…, listing
//	    then want         → progress and sealed, until every file is sealed
//	    or want and hold  → progress and placed, until every file is placed
//	        then keep     → held
//	    or perhaps spare, and then want and stream, then the memory, then any steps → ready, done and checked
//	volumes               → volumes
//	resolve order         → waiting…, listing
//	order                 → jobStatus…
//	standing, list orders → waiting…, orders
//	watch                 → waiting…, news
//	fleet                 → machine…, fleet
//
// A file that was sent without its descriptor is asked for when it is needed, with borrow, which lent answers.
// A bundle takes the place of sealed or placed for many small files.
// A caller that watches its files is asked, once they are stored, which of them are untouched.
// A caller that copies to another disk answers each sealed with a receipt.
// A caller that has sent a plan is told a new one before anything changes, and answers that with keep.
// A problem may take the place of any reply, and ends the exchange.
package local

import (
	"os"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/fleet"
	"github.com/kettle-swarm/kettle/internal/node/orders"
	"github.com/kettle-swarm/kettle/internal/node/plan"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/hold"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// version changes only when old and new would misunderstand each other. Added
// fields do not need that.
const version = 1

// request is a message from a command. One field is set, besides Version and those that come with Want.
type request struct {
	Version      int                `json:"version"`
	Origins      string             `json:"origins,omitempty"` // comes with the first request: see Client.Origins
	Plan         *plan.Plan         `json:"plan,omitempty"`    // comes with the first request: see Client.Plan
	Status       bool               `json:"status,omitempty"`
	Hub          bool               `json:"hub,omitempty"`
	Congestion   bool               `json:"congestion,omitempty"`
	Query        string             `json:"query,omitempty"` // comes with Hub: what the caller means to ask the hub
	Endpoint     bool               `json:"endpoint,omitempty"`
	Yield        bool               `json:"yield,omitempty"`
	Resolve      *resolveRequest    `json:"resolve,omitempty"`
	Want         []int              `json:"want,omitempty"`     // indexes into the listing
	NoLinks      bool               `json:"no_links,omitempty"` // comes with Want: the caller has no use for hard links
	Have         []int              `json:"have,omitempty"`     // comes with Want, or in its place: the files that the caller has already
	Copies       []int              `json:"copies,omitempty"`   // comes with Folder: the wanted files that will take new blocks there, unless they are linked
	Folder       string             `json:"folder,omitempty"`   // comes with Want: where the caller says that its copies will share blocks
	Hold         *hold.Terms        `json:"hold,omitempty"`     // comes with Want
	Receipts     bool               `json:"receipts,omitempty"` // comes with Want: the caller will answer each Sealed.Ticket
	Bundles      bool               `json:"bundles,omitempty"`  // comes with Want: the caller takes bundles
	Receipt      int64              `json:"receipt,omitempty"`
	Keep         bool               `json:"keep,omitempty"`
	Volumes      *volumesRequest    `json:"volumes,omitempty"`
	Publish      *publishRequest    `json:"publish,omitempty"`
	Unpublish    string             `json:"unpublish,omitempty"`
	Retire       *retireRequest     `json:"retire,omitempty"`
	Alias        *aliasRequest      `json:"alias,omitempty"`
	Tags         string             `json:"tags,omitempty"`
	Drain        *drainRequest      `json:"drain,omitempty"`
	Init         bool               `json:"init,omitempty"`
	Lost         []wire.Addr        `json:"lost,omitempty"` // asks for a recovery
	GiveUp       bool               `json:"give_up,omitempty"`
	Expand       *expandRequest     `json:"expand,omitempty"`
	Add          *addRequest        `json:"add,omitempty"`
	Compare      *compareRequest    `json:"compare,omitempty"`
	Manage       *inventory.Request `json:"manage,omitempty"`
	File         *Addition          `json:"file,omitempty"`      // comes with a descriptor, unless that is to be borrowed
	Lent         bool               `json:"lent,omitempty"`      // comes with the descriptors, in order
	Untouched    []int              `json:"untouched,omitempty"` // answers AskUntouched
	ResolveOrder *resolveRequest    `json:"pin,omitempty"`
	Order        *wire.Order        `json:"order,omitempty"`
	Standing     *orders.Request    `json:"standing,omitempty"`
	Watch        *orders.Watch      `json:"watch,omitempty"`
	Stuck        bool               `json:"stuck,omitempty"`
	ListOrders   bool               `json:"list_orders,omitempty"`
	Fleet        *fleet.Request     `json:"fleet,omitempty"`
	Spare        []int              `json:"spare,omitempty"`  // indexes into the listing: see Pull.Spare
	Stream       *StreamRequest     `json:"stream,omitempty"` // The first comes with Want, and a message with a descriptor follows it.
}

type resolveRequest struct {
	Target source.Target `json:"target"`
	Token  string        `json:"token,omitempty"`
	// Begun is as in [Client.Resume].
	Begun source.Key `json:"begun,omitzero"`
	// FilesApart is set if the caller understands FilesLength.
	FilesApart bool `json:"files_apart,omitempty"`
	// Reopens is as in [Client].
	Reopens bool `json:"reopens,omitempty"`
}

type addRequest struct {
	Files  int  `json:"files"`
	Folder bool `json:"folder,omitempty"`
}

// reply is a message from the node. One field is set.
type reply struct {
	Problem      *errcode.Error    `json:"problem,omitempty"`
	OtherOrigins bool              `json:"other_origins,omitempty"`
	Status       *status.Node      `json:"status,omitempty"`
	Hub          string            `json:"hub,omitempty"`
	Congestion   string            `json:"congestion,omitempty"`
	Borrow       *int              `json:"borrow,omitempty"` // the index of a file of an addition
	Also         []int             `json:"also,omitempty"`   // comes with Borrow: more that may be lent with it
	AskUntouched bool              `json:"ask_untouched,omitempty"`
	Endpoint     bool              `json:"endpoint,omitempty"` // comes with a descriptor
	Report       *inventory.Report `json:"report,omitempty"`
	Waiting      string            `json:"waiting,omitempty"`
	Resolved     *Resolved         `json:"resolved,omitempty"`
	FilesLength  int               `json:"files_length,omitempty"` // comes with Resolved, if so many bytes follow that have its files
	Progress     *status.File      `json:"progress,omitempty"`
	Sealed       *Sealed           `json:"sealed,omitempty"` // comes with a descriptor
	Bundle       *bundleReply      `json:"bundle,omitempty"` // may be followed by its files' bytes
	Placed       *Sealed           `json:"placed,omitempty"`
	Held         *Hold             `json:"held,omitempty"` // comes with a descriptor for a job
	Volumes      *volumesReply     `json:"volumes,omitempty"`
	ID           manifest.Hash     `json:"id,omitzero"`
	Same         bool              `json:"same,omitempty"`
	Stored       bool              `json:"stored,omitempty"`
	Plan         *plan.Plan        `json:"plan,omitempty"`
	GivenUp      *givenUp          `json:"given_up,omitempty"`
	Publication  *Publication      `json:"publication,omitempty"`
	Founded      *bool             `json:"founded,omitempty"`
	JobStatus    *jobStatus        `json:"turnout,omitempty"`
	Orders       *orders.Report    `json:"orders,omitempty"`
	News         *orders.News      `json:"news,omitempty"`
	Stream       *StreamReply      `json:"stream,omitempty"`
	Machine      *fleet.Machine    `json:"machine,omitempty"`
	Fleet        *fleet.Report     `json:"fleet,omitempty"` // without its machines
}

// Resolved is what a target turned out to mean.
type Resolved struct {
	Listing source.Listing `json:"listing"`
	// Remembered is set when the origin is down and the listing is an earlier one.
	Remembered bool `json:"remembered,omitempty"`
	// Sparable is set if the node takes [Pull.Spare] for this listing.
	Sparable bool `json:"sparable,omitempty"`
}

// Sealed describes a file of the listing that is complete, verified and durable.
type Sealed struct {
	Entry source.Entry  `json:"entry"`
	ID    manifest.Hash `json:"id"`
	Root  manifest.Hash `json:"root,omitzero"`
	storage.Version
	// Handoff, if set, is a hard link to the file that the caller may rename into
	// place until it hangs up. The node sends it relative to the data folder.
	// The caller must make no other hard link to the file.
	Handoff string `json:"handoff,omitempty"`
	// Ticket, if set, is what the caller sends back as a receipt once it has closed the file.
	Ticket int64 `json:"ticket,omitempty"`
	// Layer has the hashes of its pieces, if it is held for a job.
	Layer []manifest.Hash `json:"layer,omitempty"`
	// Taken is set if there is no Handoff because the caller, or a user with the same rights, has the file's only link already.
	Taken bool `json:"taken,omitempty"`
	// NoHandoff says why weights that could have had a Handoff have none.
	NoHandoff string `json:"no_handoff,omitempty"`
}

// Addition is one file that a user offers to the swarm.
type Addition struct {
	// Path is relative, as in the release.
	Path string `json:"path"`
	// URL, if set, is where a bare HTTP origin has the same file.
	URL string `json:"url,omitempty"`
	// Private keeps the addition from being pulled by its identifier.
	Private bool `json:"private,omitempty"`
	// Repo, if set, is the repository that a private addition is from, and Token may read it.
	Repo  source.Target `json:"repo,omitzero"`
	Token string        `json:"token,omitempty"`
	// Size and Device describe a file that is not open throughout.
	Size   int64  `json:"size,omitempty"`
	Device uint64 `json:"device,omitempty"`
	// Watched is set by the client if it will answer AskUntouched, and Untouched by the server, for the node.
	Watched   bool        `json:"watched,omitempty"`
	Untouched func() bool `json:"-"`
	// Frozen is set by a client that knows that nothing writes to the file.
	Frozen bool `json:"-"`
	// File is open throughout. If it is nil, Open is called each time that the node reads the file, and its caller closes that.
	File *os.File                 `json:"-"`
	Open func() (*os.File, error) `json:"-"`
}
