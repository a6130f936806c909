package storage

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// readBeside returns an error if a large file cannot be checked while the reads of so many others hang.
func readBeside(t *testing.T, hung int) (stuck error) {
	synctest.Test(t, func(t *testing.T) {
		readers, layout := NewReaders(), manifest.LayoutOf(64*stripeLength)
		thaw := make(chan struct{})
		var checks sync.WaitGroup
		defer checks.Wait()
		defer close(thaw)
		for range hung {
			checks.Go(func() { _ = eachStripe(t.Context(), layout, readers, func(stripe) error { <-thaw; return nil }) })
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if eachStripe(ctx, layout, readers, func(stripe) error { return nil }) != nil {
			stuck = errors.New("a sound file got no reader in an hour")
		}
	})
	return stuck
}

func TestOneHungFileStopsNoOtherCheck(t *testing.T) { check(t, readBeside(t, 1)) }

func TestTwoHungFilesStopNoOtherCheck(t *testing.T) { check(t, readBeside(t, 2)) }

func TestManyHungFilesStopNoOtherCheck(t *testing.T) { check(t, readBeside(t, 20)) }

func TestAFileThatHasBegunKeepsItsRoomThoughTheDiskFills(t *testing.T) {
	fake, s := vfstest.New(), newSample(fourPieces)
	f := openFile(t, openStore(t, fake, dataDir), s.key)
	s.write(t, f, 0)
	fake.SetFree(0)
	s.write(t, f, 1, 2, 3)
}

func TestAFileThatHasNotBegunKeepsItsRoomThoughTheDiskFills(t *testing.T) {
	fake, s := vfstest.New(), newSample(fourPieces)
	store := openStore(t, fake, dataDir)
	room, err := store.Reserve(Need{Files: []source.Key{s.key}})
	check(t, err)
	defer room.Release()
	fake.SetFree(0)
	if _, err = store.Open(t.Context(), s.key); err != nil && !errcode.Is(err, errcode.NoSpace) {
		t.Fatal(err)
	}
	knownissue.Expect(t, err)
}

func TestAPowerCutCostsNoVerifiedPiece(t *testing.T) {
	var bug error
	synctest.Test(t, func(t *testing.T) {
		fake, s := vfstest.New(), newSample(fourPieces)
		s.write(t, openFile(t, openStore(t, fake, dataDir), s.key), 0)
		if openFile(t, openStore(t, fake.Crash(1), dataDir), s.key).Held().None() {
			bug = errors.New("the piece is lost")
		}
	})
	knownissue.Expect(t, bug)
}
