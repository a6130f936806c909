package storage

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// A pack that is made from an origin's files has no piece until they have all come. So that a kill costs none of them, each is
// stashed at its place in the unfinished data, after the table. Nothing vouches for those bytes: the next start checks them again.

// Stash writes some bytes of an unfinished pack, without claiming them. It skips the pieces that are held, put aside or being written.
func (f *File) Stash(content []byte, offset int64) error {
	for len(content) > 0 {
		piece := int(offset / f.layout.PieceLength)
		n := min(int64(len(content)), f.layout.Offset(piece)+f.layout.Length(piece)-offset)
		if err := f.stashInPiece(piece, content[:n], offset); err != nil {
			return err
		}
		content, offset = content[n:], offset+n
	}
	return nil
}

func (f *File) stashInPiece(piece int, content []byte, offset int64) error {
	f.lockPiece(piece)
	defer f.unlockPiece(piece)
	f.mu.Lock()
	taken := f.frozen || f.readOnly || f.table.has(piece) || f.owners[piece] != nil || f.aside[piece] != nil
	f.mu.Unlock()
	if err := f.Err(); err != nil || taken {
		return err
	}
	return (&Writer{file: f, piece: piece}).writeAt(content, offset)
}

// Stashed returns the files that are right in an unfinished pack, and that the store lacks. It returns none if the pack's claimed
// pieces have them all, since that pack can simply be resumed. Resumable says whether it has any such piece.
func (s *Store) Stashed(ctx context.Context, key source.Key) (files pack.Table, contents [][]byte, resumable bool) {
	whole, err := vfs.ReadFile(s.fs, s.path(key, partSuffix))
	if err != nil || int64(len(whole)) != key.Size {
		return nil, nil, false
	}
	table, _ := pack.ReadTable(key, bytes.NewReader(whole))
	layout := key.Layout()
	claims := make([]Claim, layout.Pieces())
	if file, err := s.openLedger(key, vfs.Read); err == nil {
		claims, _ = ledger{file}.claims(len(claims))
		_ = file.Close()
	}
	claimed := func(offset int64) bool { return !claims[offset/layout.PieceLength].Hash.IsZero() }
	offset, stashed := table.Start(), false
	for _, file := range table {
		if content := whole[offset:][:file.Size]; s.lacks(file) && IsContent(ctx, file, content) {
			files, contents = append(files, file), append(contents, content)
			stashed = stashed || !claimed(offset) || !claimed(offset+file.Size-1)
		}
		offset += file.Size
	}
	resumable = slices.ContainsFunc(claims, func(c Claim) bool { return !c.Hash.IsZero() })
	if !stashed {
		return nil, nil, resumable
	}
	return files, contents, resumable
}

// FinishPack stores the files of a pack that has all its pieces, but was not sealed and unpacked before the last process ended. It
// leaves any other pack as it is, unless that has no piece.
func (s *Store) FinishPack(ctx context.Context, key source.Key) error {
	f, err := s.Reopen(ctx, key)
	if err != nil {
		return err
	}
	if f.Held().All() {
		_, err = f.Seal(ctx)
	}
	return errors.Join(err, f.Close())
}
