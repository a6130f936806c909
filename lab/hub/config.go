package hub

import (
	"net"
	"time"
)

// Config describes a hub.
type Config struct {
	// Seed decides all content: equal seeds give equal bytes and commits.
	Seed uint64
	// Epoch is the zero of the log's times. It defaults to when the hub is ready.
	Epoch time.Time

	Sites []Site
	Repos []Repo
	Bare  []BareFile

	// LinkLifetime is how long a signed link works. It defaults to an hour.
	LinkLifetime time.Duration
	// PageSize is the number of entries in a page of a tree. It defaults to 1,000.
	PageSize int
	// Listen opens each listener. It defaults to [net.Listen].
	Listen func(network, address string) (net.Listener, error)
}

// Site is one site's way to the hub. The hub knows a site by the address it calls.
type Site struct {
	Name string
	// Listen is the hub's address for this site, by default a free loopback port.
	Listen string
	// CDNListen is the CDN's address, by default a free port on the same IP.
	CDNListen string
	// Rate caps the site as a whole and ConnectionRate each response, in bytes a
	// second. Zero means uncapped.
	Rate, ConnectionRate int64
	// Latency delays the start of every response.
	Latency time.Duration
	Quota   Quota
}

// Quota limits the requests of each token, and of all anonymous callers of a
// site together, in a fixed window. A limit of zero means none.
type Quota struct {
	API, Resolve int
	// Window defaults to five minutes.
	Window time.Duration
}

// Repo is a repository with its first commit on the branch "main".
type Repo struct {
	Name   string
	Access Access
	// Tokens are those that may read a private or gated repository.
	Tokens []string
	Files  []File
}

// Access says who may read a repository.
type Access string

// The levels of access.
const (
	Public  Access = ""
	Private Access = "private" // invisible without a token
	Gated   Access = "gated"   // listed for all, readable only with a token
)

// File is one file of a commit.
type File struct {
	Path string
	Size int64
	// Content is a label from which the bytes are generated: files of equal label
	// and size are equal. It defaults to the repository's name and the path.
	Content string
	// Plain keeps the file in git itself, as for a config.json, rather than in LFS.
	Plain bool
	// Period, if set, makes the content repeat after that many bytes.
	Period int64
}

// BareFile is a file on a plain HTTP server, with no listing and no digest.
type BareFile struct {
	Path string
	Size int64
	// Content is as in [File].
	Content string
	ETag    ETag
	// Unranged makes the server ignore Range.
	Unranged bool
}

// ETag is the kind of validator that a bare file is served with.
type ETag string

// The kinds of validator.
const (
	StrongETag ETag = ""
	WeakETag   ETag = "weak"
	NoETag     ETag = "none"
)
