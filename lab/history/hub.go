package history

import "time"

// HubLog is the origin's own account of a run.
type HubLog struct {
	Responses []Response `json:"responses"`
	// Links holds, for each site, the file bytes sent in each LinkStep of the run.
	Links map[string][]int64 `json:"links"`
}

// LinkStep is the resolution of [HubLog.Links].
const LinkStep = 100 * time.Millisecond

// Response is one answer of the hub, finished or abandoned.
type Response struct {
	Site   string        `json:"site"`
	Client string        `json:"client"` // the caller's IP address
	Start  time.Duration `json:"start"`
	End    time.Duration `json:"end"`
	Class  Class         `json:"class"`
	Method string        `json:"method"`
	Path   string        `json:"path"`
	Status int           `json:"status"` // zero if the connection was dropped first

	// File, Offset and Length say which bytes the body was to hold, and Sent how
	// many of them left the hub. They are set only for a body of file content.
	File   string `json:"file,omitempty"`
	Offset int64  `json:"offset,omitempty"`
	Length int64  `json:"length,omitempty"`
	Sent   int64  `json:"sent,omitempty"`
	// FirstByte is set if the request was for only the first byte of a longer file, whatever the hub then sent.
	FirstByte bool `json:"first_byte,omitempty"`
	// Spared is how many bytes of the file were sent besides those, and are left out of the site's budget.
	Spared int64 `json:"spared,omitempty"`

	// Spoiled names the fault with which the hub spoiled the response, if any.
	Spoiled string `json:"spoiled,omitempty"`
	// Flipped is set if a wrong bit was among the bytes sent.
	Flipped bool `json:"flipped,omitempty"`
}

// IgnoredRange is the [Response.Spoiled] of a whole file sent in place of a range.
const IgnoredRange = "ignore-range"

// Class is the part of the hub that a request went to.
type Class string

// The classes of request. Only the first two count against a quota.
const (
	API     Class = "api"
	Resolve Class = "resolve"
	CDN     Class = "cdn"
	Bare    Class = "bare"
)
