package storage

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

func TestDecayIsFoundBeforeEveryDelivery(t *testing.T) {
	for _, suffix := range []string{partSuffix, sealedSuffix} {
		fake := vfstest.New()
		store := openStore(t, fake, dataDir)
		f := openFile(t, store, small.key)
		small.write(t, f, 0, 1)
		f.Distrust(time.Now())
		if check(t, f.Sync()); suffix == sealedSuffix {
			small.finish(t, f)
			f.Distrust(time.Now())
		}
		check(t, fake.Rot(store.path(small.key, suffix), 0))
		_, err := f.Seal(t.Context())
		wantError(t, err, ErrChanged)
	}
}

func TestTheCacheHidesNoDecayFromADelivery(t *testing.T) {
	fake := vfstest.New()
	store := openStore(t, fake, dataDir)
	f := openFile(t, store, small.key)
	small.write(t, f, 0, 1)
	small.finish(t, f)
	check(t, fake.RotBehindCache(store.path(small.key, sealedSuffix), 0))
	f.Distrust(time.Now())
	_, err := f.Seal(t.Context())
	wantError(t, err, ErrChanged)
}
