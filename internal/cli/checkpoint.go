package cli

import (
	"errors"
	"io"
	"path"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/scan"
	"github.com/kettle-swarm/kettle/internal/safetensors"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// A tag is for good, and --keep ends older tags. So publish refuses a checkpoint whose own headers or indexes show an unfinished save.

var errEmptyWeights = errors.New("the file is empty")

// checkCheckpoint fails if a safetensors file or an index is cut short. It returns the shards that the indexes name and the entries lack.
// An index that is published as a lone file needs no shards.
func checkCheckpoint(entries []scan.Entry, folder bool) (absent []string, _ error) {
	seen := map[string]bool{}
	for _, e := range entries {
		seen[e.Path] = true
	}
	for _, e := range entries {
		shards, err := inspectCheckpointFile(e)
		cutShort := errors.As(err, new(safetensors.ShortError)) || errors.Is(err, safetensors.ErrShortIndex) || errors.Is(err, errEmptyWeights)
		if cutShort {
			return nil, errcode.New(errcode.Invalid, "%q is cut short, so nothing was published: %v; "+
				"publish again once the save has finished, or leave the file out with --exclude", e.Path, err)
		} else if err != nil && !errors.Is(err, safetensors.ErrFormat) {
			return nil, vfs.Problem(err)
		}
		for _, shard := range shards {
			shard = path.Join(path.Dir(e.Path), shard)
			if folder && !seen[shard] && manifest.CheckPath(shard) == nil {
				absent, seen[shard] = append(absent, shard), true
			}
		}
	}
	return absent, nil
}

// inspectCheckpointFile reads the header of a safetensors file, or the shards of an index. It does not open other files.
func inspectCheckpointFile(e scan.Entry) (shards []string, _ error) {
	isWeights := path.Ext(e.Path) == ".safetensors"
	if !isWeights && !safetensors.IsIndex(e.Path) {
		return nil, nil
	}
	file, err := vfs.OpenTrusted(e.Location)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	if !isWeights {
		return safetensors.Shards(file)
	}
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	} else if size == 0 {
		return nil, errEmptyWeights
	}
	_, err = safetensors.Tensors(file, size)
	return nil, err
}

// shardsToPublish checks a checkpoint, and returns what the other parts must supply. A whole release has no other parts.
func shardsToPublish(entries []scan.Entry, folder bool, filter source.Filter, part source.Part) (source.Shards, error) {
	absent, err := checkCheckpoint(entries, folder)
	shards := source.Shards{Named: absent, Filter: filter}
	if err != nil || part.Count > 0 {
		return shards, err
	}
	if problem := source.CheckShards([]source.Shards{shards}, func(string) bool { return false }); problem != nil {
		return shards, problem
	}
	return source.Shards{}, nil
}
