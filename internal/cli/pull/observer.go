package pull

import (
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// Observer hears how a pull is going. Calls may be concurrent.
type Observer interface {
	// Waiting says what holds up the whole pull. An empty reason means nothing does.
	Waiting(reason string)
	// Note reports something that the user should know.
	Note(text string)
	// Planned starts the pull, or starts it over with other files.
	Planned(Plan)
	// Progress is the node's latest word on the content of one or more files.
	Progress(status.File)
	// Placed reports a file that is durable at its final path.
	Placed(File)
}

// Plan is what a pull sets out to get.
type Plan struct {
	Target source.Target
	// Commit is set for a repository.
	Commit string
	// Remembered is set when the origin is down and the listing is an earlier one.
	Remembered bool
	// Doubt is as in Result.
	Doubt string
	Files []source.Entry
}

// File is a delivered file.
type File struct {
	// Path is its path in the listing, and Local its path on this machine.
	Path  string        `json:"path"`
	Local string        `json:"local,omitempty"`
	Size  int64         `json:"size"`
	ID    manifest.Hash `json:"id"`
	// Method says how it got there from the node's copy. A held file has neither a Method nor a Local.
	Method Method `json:"method,omitempty"`
}

// Result is a finished pull.
type Result struct {
	// Path is the file, for a target that is one file, and otherwise the folder.
	Path   string `json:"path"`
	Commit string `json:"commit,omitempty"`
	// ID identifies the file, or the release made of exactly the files pulled.
	ID         manifest.Hash `json:"id"`
	Remembered bool          `json:"remembered,omitempty"`
	// Verified is set unless the target is a URL that states no digest, or the store has none for some object.
	Verified bool `json:"verified"`
	// Doubt says why the name may now mean other files, if it may.
	Doubt string `json:"-"`
}
