package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"path"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/safetensors"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/tensorfile"
)

// A tag is for good, and --keep ends older tags. So publish refuses a checkpoint that shows an unfinished save. Folders, single files,
// parts and tensors in memory all pass through checkCheckpoint.

// writerPatience outlasts a child process that has inherited a writer's descriptor, and is about to close it.
const writerPatience = time.Second

var errEmptyWeights = errors.New("the file is empty")

// checkCheckpoint fails if the files of a command are unfinished. Its result has what the other parts must supply, if there are any.
// A file that is neither in a folder nor a part needs no others.
func checkCheckpoint(ctx context.Context, files []local.Addition, folder bool, filter source.Filter, part source.Part) (source.Shards, error) {
	isLone := !folder && part.Count == 0
	signs, err := checkWritten(ctx, files, isLone, errcode.Invalid)
	if err != nil {
		return source.Shards{}, err
	}
	var paths []string
	if !isLone {
		for _, f := range files {
			paths = append(paths, f.Path)
		}
		slices.Sort(paths)
	}
	absent, err := checkHeaders(files, paths)
	shards := source.Shards{Named: absent, Filter: filter, Holes: signs.Holes, Zeros: signs.Zeros}
	if err != nil || part.Count > 0 {
		return shards, err
	}
	if problem := source.CheckShards([]source.Shards{shards}, paths); problem != nil {
		return shards, problem
	}
	return signs, nil
}

// checkWritten fails with a kind of error if a process can still write to weights or an index. Its result has only Holes and Zeros.
// A file that is published alone counts as weights, whatever its name.
func checkWritten(ctx context.Context, files []local.Addition, isLone bool, kind errcode.Kind) (signs source.Shards, _ error) {
	var writers vfs.Writers
	for _, f := range files {
		isWeights := isLone || safetensors.IsWeights(f.Path)
		if f.Frozen || !isWeights && !safetensors.IsIndex(f.Path) {
			continue
		}
		if err := withContent(f, func(file *os.File, size int64) error {
			for began := time.Now(); writers.Has(file); writers = (vfs.Writers{}) {
				if time.Since(began) > writerPatience || sleep(ctx, writerPatience/20) != nil {
					return errcode.New(kind, "a process still has %q open or mapped for writing, so nothing was published; "+
						"publish again once the save has closed the file, or leave the file out with --exclude", f.Path)
				}
			}
			if !isWeights || size == 0 {
				return nil
			}
			isCut, err := tensorfile.IsCut(f.Path, file, size)
			if err != nil && !errors.Is(err, io.EOF) { // A file that shrinks is refused as one that has changed.
				return vfs.Problem(err)
			}
			if isCut || vfs.HasHoles(file, size) {
				signs.Holes = append(signs.Holes, f.Path)
			} else if vfs.MayHaveHadHoles(file, size) {
				signs.Zeros = append(signs.Zeros, f.Path)
			}
			return nil
		}); err != nil {
			return source.Shards{}, err
		}
	}
	return signs, nil
}

// checkHeaders fails if a safetensors file or an index is cut short. It returns the shards that the indexes name and the files lack.
// Paths are those of the files, sorted, or nil for a file that needs no others.
func checkHeaders(files []local.Addition, paths []string) (absent []string, _ error) {
	isPresent := func(path string) bool {
		_, found := slices.BinarySearch(paths, path)
		return found
	}
	for _, f := range files {
		if paths != nil && safetensors.IsTemporary(f.Path) {
			return nil, errcode.New(errcode.Invalid, "%q is the temporary file of an unfinished save, so nothing was published; "+
				"publish again once the save has finished, or leave the file out with --exclude", f.Path)
		}
		shards, err := readHeader(f)
		cutShort := errors.As(err, new(safetensors.ShortError)) || errors.Is(err, safetensors.ErrShortIndex) || errors.Is(err, errEmptyWeights)
		if cutShort {
			return nil, errcode.New(errcode.Invalid, "%q is cut short, so nothing was published: %v; "+
				"publish again once the save has finished, or leave the file out with --exclude", f.Path, err)
		} else if err != nil && !errors.Is(err, safetensors.ErrFormat) {
			return nil, vfs.Problem(err)
		}
		if len(shards) == 0 || paths == nil {
			continue
		}
		for i, shard := range shards {
			shards[i] = path.Join(path.Dir(f.Path), shard)
		}
		isLeftover := !slices.ContainsFunc(shards, isPresent) && safetensors.HasOtherForm(f.Path, paths)
		if !isLeftover {
			absent = append(absent, slices.DeleteFunc(shards, func(shard string) bool { return isPresent(shard) || manifest.CheckPath(shard) != nil })...)
		}
	}
	slices.Sort(absent)
	return slices.Compact(absent), nil
}

// readHeader reads the header of a safetensors file, or the shards of an index. It does not open other files.
func readHeader(f local.Addition) (shards []string, _ error) {
	isIndex := safetensors.IsIndex(f.Path)
	if !isIndex && path.Ext(f.Path) != ".safetensors" {
		return nil, nil
	}
	err := withContent(f, func(file *os.File, size int64) (err error) {
		switch {
		case isIndex:
			shards, err = safetensors.Shards(io.NewSectionReader(file, 0, size))
		case size == 0:
			err = errEmptyWeights
		default:
			_, err = safetensors.Tensors(file, size)
		}
		return err
	})
	return shards, err
}

// withContent calls use with a file and its size. A saved file is opened anew, so that the daemon's descriptor keeps its offset.
func withContent(f local.Addition, use func(file *os.File, size int64) error) (err error) {
	file := f.File
	if f.Open != nil {
		if file, err = f.Open(); err != nil {
			return err
		}
		defer func() { _ = file.Close() }()
	}
	info, err := file.Stat()
	if err != nil {
		return vfs.Problem(err)
	}
	return use(file, info.Size())
}
