package cli

import (
	"errors"
	"io"
	"path"
	"slices"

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
// Paths are those of the entries, sorted, or nil for a lone file. An index that is published as a lone file needs no shards.
func checkCheckpoint(entries []scan.Entry, paths []string) (absent []string, _ error) {
	isPresent := func(path string) bool {
		_, found := slices.BinarySearch(paths, path)
		return found
	}
	for _, e := range entries {
		if paths != nil && safetensors.IsTemporary(e.Path) {
			return nil, errcode.New(errcode.Invalid, "%q is the temporary file of an unfinished save, so nothing was published; "+
				"publish again once the save has finished, or leave the file out with --exclude", e.Path)
		}
		shards, err := inspectCheckpointFile(e)
		cutShort := errors.As(err, new(safetensors.ShortError)) || errors.Is(err, safetensors.ErrShortIndex) || errors.Is(err, errEmptyWeights)
		if cutShort {
			return nil, errcode.New(errcode.Invalid, "%q is cut short, so nothing was published: %v; "+
				"publish again once the save has finished, or leave the file out with --exclude", e.Path, err)
		} else if err != nil && !errors.Is(err, safetensors.ErrFormat) {
			return nil, vfs.Problem(err)
		}
		if len(shards) == 0 || paths == nil {
			continue
		}
		for i, shard := range shards {
			shards[i] = path.Join(path.Dir(e.Path), shard)
		}
		isLeftover := !slices.ContainsFunc(shards, isPresent) && safetensors.HasOtherForm(e.Path, paths)
		if !isLeftover {
			absent = append(absent, slices.DeleteFunc(shards, func(shard string) bool { return isPresent(shard) || manifest.CheckPath(shard) != nil })...)
		}
	}
	slices.Sort(absent)
	return slices.Compact(absent), nil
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
	var paths []string
	if folder {
		for _, e := range entries {
			paths = append(paths, e.Path)
		}
		slices.Sort(paths)
	}
	absent, err := checkCheckpoint(entries, paths)
	shards := source.Shards{Named: absent, Filter: filter}
	if err != nil || part.Count > 0 {
		return shards, err
	}
	if problem := source.CheckShards([]source.Shards{shards}, paths); problem != nil {
		return shards, problem
	}
	return source.Shards{}, nil
}
