package vfs

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"syscall"
	"time"
)

// SameBytes reports whether two files start with the same size bytes. One that cannot be read differs.
func SameBytes(ctx context.Context, a, b io.ReaderAt, size int64) bool {
	chunk := min(size, 1<<20)
	ours := make([]byte, chunk)
	theirs := make([]byte, chunk)
	for offset := int64(0); offset < size; offset += chunk {
		n := min(chunk, size-offset)
		_, errA := a.ReadAt(ours[:n], offset)
		_, errB := b.ReadAt(theirs[:n], offset)
		if errA != nil || errB != nil || ctx.Err() != nil || !bytes.Equal(ours[:n], theirs[:n]) {
			return false
		}
	}
	return true
}

// ChangeTime returns when a file's content, names or permissions last changed. No program can set it.
func ChangeTime(info fs.FileInfo) time.Time { return changeTime(info.Sys().(*syscall.Stat_t)) }
