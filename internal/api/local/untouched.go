package local

import (
	"context"
	"os"
	"slices"
	"sync"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// The node compares each original with its stored copy, unless the caller knows that nobody has written to it. The caller does the
// watching because that takes the rights of the file's owner. It can deceive nobody but itself.

const (
	// minWatched is the size below which a file is read again as quickly as a watch is ended.
	minWatched = 4 << 20
	// maxWatched leaves most of a user's inotify watches to others.
	maxWatched = 2048
)

// originals are the files of an addition, as the caller lends them.
type originals struct {
	files []Addition
	watch vfs.WriteWatch
}

// watchOriginals sets Watched for the large files. The caller must close the result's watch.
func watchOriginals(files []Addition) *originals {
	o, watched := &originals{files: slices.Clone(files)}, 0
	for i, f := range files {
		if f.Frozen {
			o.files[i].Watched = true
			continue
		}
		if info, err := f.File.Stat(); err == nil { // The file may be nil.
			f.Size = info.Size()
		}
		if f.Size < minWatched || watched == maxWatched {
			continue
		}
		o.files[i].Watched, watched = true, watched+1
		if f.File != nil {
			o.watch.Add(i, f.File)
			continue
		}
		o.files[i].Open = func() (*os.File, error) {
			file, err := f.Open()
			if err == nil {
				o.watch.Add(i, file)
			}
			return file, err
		}
	}
	return o
}

// untouched returns the ascending indexes of the files that have certainly not changed since the node could first read them.
func (o *originals) untouched() (indexes []int) {
	for i, f := range o.files {
		if f.Frozen || f.Watched && o.isUntouched(i, f) {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

func (o *originals) isUntouched(index int, f Addition) bool {
	if f.File != nil {
		return o.watch.Untouched(index, f.File)
	}
	file, err := f.Open()
	defer closeIfAny(file)
	return err == nil && o.watch.Untouched(index, file)
}

// setUntouched gives the watched files their Untouched. The first call of any asks the caller about all.
func (x *exchange) setUntouched(ctx context.Context, files []Addition) {
	ask := sync.OnceValue(func() []int {
		x.tell(reply{AskUntouched: true})
		answer, _ := x.next(ctx) // Without an answer, none is.
		closeIfAny(answer.file)
		return answer.Untouched
	})
	for i := range files {
		files[i].Untouched = func() bool { return files[i].Watched && slices.Contains(ask(), i) }
	}
}
