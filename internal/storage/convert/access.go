package convert

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
)

// Formats 1 and 2 kept in each private listing the credentials that had been given it, and took a file's root in a listing
// as the sign that the file belongs to that source. Both facts now live in the ledger. Its log is read as it is.

// byHistory began the realm that format 2 made up for a private repository to which the hub gave no identifier.
const byHistory = "~"

func convertAccess(f Folder) error {
	listings, err := openCatalog(f)
	if err != nil {
		return err
	}
	cfg := access.Config{FS: f.FS, Data: f.Data, Stored: f.Store.MayHave, PacksOf: f.Store.PacksOf, Remembers: listings.Any}
	for _, r := range f.Store.Inventory() {
		cfg.Files = append(cfg.Files, r.Key)
	}
	ledger, err := access.Open(cfg)
	if err != nil {
		return err
	}
	// Two owners were the most that a file could have, so there may have been more.
	crowded := slices.DeleteFunc(cfg.Files, func(key source.Key) bool { return len(ledger.Owners(key)) != 2 })
	err = errors.Join(ledger.MarkPrivate(crowded, access.Unknown), convertPinNews(f, ledger))
	records, _ := filepath.Glob(filepath.Join(globEscaper.Replace(f.Data), "catalog", "*", "*")) // The pattern is sound.
	for _, path := range records {
		err = errors.Join(err, convertRecord(path, ledger))
	}
	for item := range listings.All() {
		if err == nil && strings.HasPrefix(item.Realm, byHistory) {
			err = listings.Refile(item, "")
		}
	}
	if errcode.Is(err, errcode.NoSpace) && !errors.Is(err, access.ErrExposed) { // Only a daemon that runs can free space.
		f.Log.Warn("the disk is full, so some private releases will need the hub once more", "error", err)
		return nil
	}
	return err
}

var globEscaper = strings.NewReplacer(`\`, `\\`, "*", `\*`, "?", `\?`, "[", `\[`)

// convertRecord puts into the ledger what one of the catalog's files says about access.
func convertRecord(path string, ledger *access.Ledger) error {
	file, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	sum, text, _ := bytes.Cut(file, []byte("\n"))
	var r struct {
		Listing     source.Listing `json:"listing"`
		Credentials [][16]byte     `json:"credentials"`
	}
	if fmt.Sprintf("%x", sha256.Sum256(text)) != string(sum) || json.Unmarshal(text, &r) != nil {
		return nil // It is a draft, is damaged, or is an addition's, which has no source of its own.
	}
	l := r.Listing
	if strings.HasPrefix(l.Realm, byHistory) {
		l.Realm = ""
	}
	if l.Owner() == (source.Owner{}) {
		return nil
	}
	own := slices.DeleteFunc(slices.Clone(l.Files), func(e source.Entry) bool { return !cameFrom(l, e) })
	err = ledger.Belong(source.Keys(own), l.Owner())
	target := l.Target()
	if l.Nested() {
		target = l.Requires[0]
	}
	for _, credential := range append(r.Credentials, [16]byte{}) {
		// A URL was known by its very spelling.
		old := ledger.Standing(access.Subject{Name: source.OwnerOf(strings.ToLower(target.Repo) + target.URL), Credential: credential})
		caller, grant := access.Caller(target, credential), access.Grant{Scope: l.Scope()}
		if !old.Refused {
			grant.At = old.At
		} else if !ledger.Standing(caller).At.After(old.At) {
			err = errors.Join(err, ledger.Refuse(caller, old.At, old.Kept))
		}
		if slices.Contains(r.Credentials, credential) {
			err = errors.Join(err, ledger.Grant(caller, grant))
		}
	}
	return err
}

// cameFrom reports whether a file is known to have come from a listing's source. It has if it was delivered under the listing.
// So has an unfinished object of a store, since its key is made from its address there.
func cameFrom(l source.Listing, e source.Entry) bool {
	byAddress := e.Key.Kind == source.URL || e.Key.Kind == source.Checked
	return !e.Root.IsZero() || l.Origin() == source.S3Origin && byAddress
}

// convertPinNews finds the names that are known to have been pinned. Format 2 saved each as a lasting refusal of an anonymous
// caller. True refusals cannot be told from them, but their hashes match no pin's.
func convertPinNews(f Folder, ledger *access.Ledger) error {
	lines, err := accessLines(f)
	for _, line := range lines {
		fields := strings.Fields(line)
		if len(fields) < 3 || fields[0] != "refused" || strings.Trim(fields[2], "0") != "" {
			continue
		}
		if name, _ := hex.DecodeString(fields[1]); len(name) == len(source.Owner{}) {
			err = errors.Join(err, ledger.NotePin(source.Owner(name)))
		}
	}
	return err
}
