package vfs

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"io/fs"
	"syscall"
	"time"
)

// SameBytes reports whether two files start with the same size bytes. One that cannot be read differs.
func SameBytes(ctx context.Context, a, b io.ReaderAt, size int64) bool {
	same, _ := Compare(ctx, a, b, size)
	return same
}

// Compare is SameBytes, and also returns what stopped the comparison, if that was no difference.
func Compare(ctx context.Context, a, b io.ReaderAt, size int64) (same bool, _ error) {
	chunk := min(size, 1<<20)
	ours := make([]byte, chunk)
	theirs := make([]byte, chunk)
	for offset := int64(0); offset < size; offset += chunk {
		n := min(chunk, size-offset)
		_, errA := a.ReadAt(ours[:n], offset)
		_, errB := b.ReadAt(theirs[:n], offset)
		if err := cmp.Or(errA, errB, ctx.Err()); err != nil || !bytes.Equal(ours[:n], theirs[:n]) {
			return false, err
		}
	}
	return true, nil
}

// ChangeTime returns when a file's content, names or permissions last changed. No program can set it.
func ChangeTime(info fs.FileInfo) time.Time { return changeTime(info.Sys().(*syscall.Stat_t)) }
