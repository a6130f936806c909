package cli

import (
	"context"
	"errors"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/scan"
	"github.com/kettle-swarm/kettle/internal/source"
)

// offer is the files that one command publishes.
type offer struct {
	files  []local.Addition
	folder bool
	shards source.Shards
	// confirm is called once the files are stored. No tag is bound if it fails.
	confirm func(context.Context, *releaseReport) error
	close   func()
}

// savedFiles is a file, or some files of a folder.
type savedFiles struct {
	path   string
	filter source.Filter
}

func (s savedFiles) open(ctx context.Context, part source.Part) (offer, error) {
	entries, folder, err := listAdditions(ctx, s.path, s.filter)
	if emptyPart := part.Count > 0 && errors.Is(err, manifest.ErrNoFiles); err != nil && !emptyPart {
		return offer{}, explainEnd(ctx, err, 0, "")
	}
	o := offer{folder: folder}
	if o.files, o.close, err = openAdditions(entries); err == nil {
		o.shards, err = checkCheckpoint(ctx, o.files, folder, s.filter, part)
	}
	o.confirm = func(ctx context.Context, report *releaseReport) error {
		if err := checkUnchanged(ctx, s.path, s.filter, entries); err != nil {
			return err
		}
		if _, err := checkWritten(ctx, o.files, !folder && part.Count == 0, errcode.Changed); err != nil || !folder { // A save may have begun since.
			return err
		}
		return report.noteLeftOut(ctx, s.path, s.filter)
	}
	if err != nil {
		o.close()
	}
	return o, err
}

// noteLeftOut finds what a folder has that no release can.
func (r *releaseReport) noteLeftOut(ctx context.Context, path string, filter source.Filter) error {
	found, err := scan.Select(ctx, path, filter)
	if r.LeftOut, r.Empty = found.LeftOut, found.Empty; errors.Is(err, manifest.ErrNoFiles) { // A part may have none.
		return nil
	}
	return err
}
