package convert

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/source"
)

// markPublicFiles gives format 1 the marks that it lacked. Without one, a stored file is private. An owner in the log outranks
// a mark.
func markPublicFiles(f Folder) error {
	public, err := publicFiles(f)
	if err != nil {
		return err
	}
	marks := filepath.Join(f.Data, "marks")
	if err := os.MkdirAll(marks, 0o700); err != nil {
		return err
	}
	for key := range public {
		if err := os.WriteFile(filepath.Join(marks, key.String()+".public"), nil, 0o600); err != nil {
			return err
		}
	}
	return f.FS.SyncDir(marks)
}

// publicFiles returns the stored files that a public listing has delivered or was downloading, unless a private one has them too.
// To be listed is not enough, since anybody can list the digest of a private addition.
func publicFiles(f Folder) (map[source.Key]bool, error) {
	items, err := readCatalog(f)
	if err != nil {
		return nil, err
	}
	sound, err := logIsSound(f)
	if err != nil {
		return nil, err
	}
	stored, unfinished := f.Store.Inventory(), map[source.Key]bool{}
	for _, r := range stored {
		unfinished[r.Key] = !r.Sealed && !f.Store.MayBeWhole(r.Key)
	}
	public, private := map[source.Key]bool{}, []source.Key(nil)
	for _, item := range items {
		// A listing got its roots only when its pull ended. Until then, only the log tells its finished files from private additions.
		downloading := sound && slices.ContainsFunc(item.Files, func(e source.Entry) bool { return unfinished[e.Key] })
		for _, e := range item.Files {
			if item.Private {
				private = append(private, e.Key)
			} else if f.Store.Has(e.Key) && (downloading || unfinished[e.Key] || !e.Root.IsZero()) {
				public[e.Key] = true
			}
		}
	}
	for _, r := range stored { // `add --url` stored a file under its URL too, but listed only its digest.
		if digest := (source.Key{Kind: source.SHA256, Digest: r.SHA256, Size: r.Key.Size}); r.Key.Kind == source.URL && public[digest] {
			public[r.Key] = true
		}
	}
	for _, key := range private {
		delete(public, key)
	}
	return public, nil
}

var format1Line = regexp.MustCompile(`^(private \w{32} ` + keyPattern.String() + `|(allowed|refused|heard-refused) \w{32} \w{32} \S+)?$`)

// logIsSound reports whether format 1's log of access is there, and shows no damage. It had no checksums, and no file until it had a line.
func logIsSound(f Folder) (bool, error) {
	text, err := os.ReadFile(filepath.Join(f.Data, "access"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	damaged := func(line string) bool { return !format1Line.MatchString(line) }
	return len(text) > 0 && !slices.ContainsFunc(strings.Split(string(text), "\n"), damaged), nil
}
