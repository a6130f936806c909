// Package convert brings a data folder that an earlier release wrote to today's format. It is the only package that knows
// the earlier formats, and it runs once, at start, before anything but the store has read the folder.
//
// First come the preparations, which need room. They change nothing that the earlier release needs, so that can still run
// if one fails. The folder's format is then raised, and the replacements run, at every start until all have succeeded.
// Each step must be safe to cut off anywhere, and to run on a folder that needs nothing: a folder that has lost the mark of its
// format goes through the steps again.
package convert

import (
	"fmt"
	"log/slog"
	"slices"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Folder is a data folder that this process has locked, by opening its store.
type Folder struct {
	Data  string
	FS    vfs.FS
	Store *storage.Store
	Log   *slog.Logger
}

// step converts one kind of record.
type step struct {
	what string
	// before is the first format that needs no such step.
	before int
	run    func(Folder) error
}

// preparations run first, in this order. A preparation may add records, but must leave the folder usable by the earlier release.
var preparations = []step{
	{"its additions", 3, markAdditions},
	{"its published names", 3, convertBindings},
	{"its pins and additions", 5, keepPinsAndAdditions},
	{"its marks of public files", 2, markPublicFiles},
	{"its holds", 3, convertHolds},
	{"the check of its free space", storage.Format, checkRoom},
	{"its format", storage.Format, func(f Folder) error { return f.Store.RaiseFormat() }},
}

// replacements run once the format has been raised, in this order. A replacement may rewrite and delete records.
var replacements = []step{
	{"its log of access", 5, reframeAccess},
	{"what has been replaced", 3, removeReplaced},
	{"its voters", 5, convertVoters}, // It reads the roster, so it comes before every step that changes that.
	{"its roster", 3, convertRoster},
	{"its records of access", 3, convertAccess},

	// From here on the folder is at least as format 4 left it.
	{"its receipts", 5, reframeReceipts},
	{"its URLs with a query", 5, closeSecretQueries},
	{"its grants", 5, forgetCredentials},
	{"its directory of machines", 5, convertMachines},
}

// Run converts the folder, if it needs that. After an error the node must not start: it would take the records that are not
// converted for missing, and would believe records that the conversion has yet to check.
func Run(f Folder) error {
	from := f.Store.ConvertFrom()
	if from == storage.Format {
		return nil
	}
	steps := replacements
	if !f.Store.Raised() {
		steps = slices.Concat(preparations, replacements)
	}
	for _, s := range steps {
		if from >= s.before {
			continue
		}
		if err := runWithRoom(f, s); err != nil {
			err = fmt.Errorf("cannot convert %s from format %d, at %s; nothing is lost, so mend the cause and start again: %w",
				f.Data, from, s.what, vfs.Problem(err))
			if errcode.Is(err, errcode.NoSpace) && !f.Store.Raised() {
				err = fmt.Errorf("%w\nThe earlier release can still use the folder, and its `kettle rm` frees space", err)
			}
			return err
		}
	}
	f.Log.Info("converted the data folder", "from", from, "to", storage.Format)
	return f.Store.Converted()
}
