package storage

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

func (s sample) draftKey() source.Key {
	return source.Key{Kind: source.Draft, Digest: [32]byte{7}, Size: s.key.Size}
}

// storeDraft leaves some pieces under the sample's draft key.
func (s sample) storeDraft(t *testing.T, store *Store, pieces ...int) {
	t.Helper()
	f := openFile(t, store, s.draftKey())
	for _, piece := range pieces {
		check(t, put(f, piece, &s.claims[piece], s.piece(piece)))
	}
	check(t, f.Close())
}

func TestAPreviewGivesEachPieceWithItsTrueClaim(t *testing.T) {
	s, store := newSample(fourPieces), openStore(t, vfs.OS{}, t.TempDir())
	path := filepath.Join(t.TempDir(), "weights")
	check(t, os.WriteFile(path, s.data, 0o600))
	original, err := os.Open(path)
	check(t, err)
	defer original.Close()
	var gained []int
	preview := store.NewPreview(s.draftKey(), func(piece int) { gained = append(gained, piece) })
	f, err := store.Reopen(t.Context(), s.draftKey())
	check(t, err)
	s.expect(t, f)

	room, err := store.Reserve(Need{Imports: []Import{{Size: s.key.Size, Copy: true}}})
	check(t, err)
	_, err = room.ImportShowing(t.Context(), 0, original, preview)
	check(t, err)
	s.expect(t, f, 0, 1, 2, 3)
	for piece, want := range s.claims {
		if claim, _ := f.Claim(piece); claim != want || gained[piece] != piece {
			t.Errorf("piece %d has the claim %v, and the order was %v", piece, claim, gained)
		}
	}
	preview.Close()
	_, err = store.Reopen(t.Context(), s.draftKey())
	wantError(t, err, ErrAbsent)
}

func TestTheRealKeyTakesOverTheDraftsPieces(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		s, dir := newSample(fourPieces), t.TempDir()
		store := openStore(t, vfs.OS{}, dir)
		s.storeDraft(t, store, 0, 2)
		check(t, store.Rename(t.Context(), s.draftKey(), s.key))
		if _, bytes := store.Size(); bytes != s.key.Size || !slices.Equal(store.Keys(), []source.Key{s.key}) {
			t.Fatalf("the store has %d bytes under %v", bytes, store.Keys())
		}
		if restarts {
			check(t, store.Close())
			store = openStore(t, vfs.OS{}, dir)
		}
		f := openFile(t, store, s.key)
		s.expect(t, f, 0, 2)
		s.finish(t, f)
	}
}

func TestAClosedDraftSharesNoTableWithItsHeir(t *testing.T) {
	s, store := newSample(fourPieces), openStore(t, vfs.OS{}, t.TempDir())
	draft := openFile(t, store, s.draftKey())
	check(t, put(draft, 0, &s.claims[0], s.piece(0)))
	check(t, draft.Close())
	check(t, store.Rename(t.Context(), s.draftKey(), s.key))
	if s.write(t, openFile(t, store, s.key), 1); draft.Held().Test(1) {
		t.Error("the draft, which has a lock of its own, sees the heir's writes")
	}
}

func TestADraftOfOtherContentIsNotSealedUnderAKey(t *testing.T) {
	s, store := newSample(fourPieces), openStore(t, vfs.OS{}, t.TempDir())
	s.storeDraft(t, store, 0, 1, 2, 3)
	other := s.key
	other.Digest[0]++
	check(t, store.Rename(t.Context(), s.draftKey(), other))
	_, err := openFile(t, store, other).Seal(t.Context())
	wantError(t, err, ErrDigest)
}

func TestADraftReplacesNothingThatIsStored(t *testing.T) {
	s, store := newSample(fourPieces), openStore(t, vfs.OS{}, t.TempDir())
	f := openFile(t, store, s.key)
	s.write(t, f, 1)
	check(t, f.Close())
	s.storeDraft(t, store, 0)
	check(t, store.Rename(t.Context(), s.draftKey(), s.key))
	s.expect(t, openFile(t, store, s.key), 1)
}

func TestNoDraftOutlastsItsProcess(t *testing.T) {
	s, dir := newSample(fourPieces), t.TempDir()
	store := openStore(t, vfs.OS{}, dir)
	s.storeDraft(t, store, 0, 1)
	check(t, store.Close())
	store = openStore(t, vfs.OS{}, dir)
	if left, _ := filepath.Glob(filepath.Join(dir, "content", "draft-*")); store.Len() > 0 || len(left) > 0 {
		t.Errorf("the store has %v, and the disk %v", store.Keys(), left)
	}
}
