package hf

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"path"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Bounds on a listing, so that a hostile hub cannot exhaust memory or time. The
// hub recommends at most 100,000 files, and lists them in pages of 1,000.
const (
	maxFiles     = source.MaxFiles
	maxPathBytes = source.MaxPathBytes
	maxPages     = 10_000
)

// errMasked marks an entry whose digest the hub hides from the caller.
var errMasked = errors.New("the digest is masked")

// errDeniedFolder comes with all the other files of a tree. They are the whole commit only if that folder is empty.
var errDeniedFolder = errors.New("the hub lists a folder, and then does not say what is in it")

var errTooLong = fmt.Errorf("it has over %d files or %d MiB of paths", maxFiles, maxPathBytes>>20)

// treeEntry is one file or folder as the hub lists it.
type treeEntry struct {
	Type string    `json:"type"`
	Path string    `json:"path"`
	Size *int64    `json:"size"`
	OID  string    `json:"oid"`
	LFS  *lfsEntry `json:"lfs"`
	// XetHash is all that names the content of a large file, in a repository of Xet's second format.
	XetHash string `json:"xetHash"`
}

// lfsEntry describes the content of a file that git holds only a pointer to.
type lfsEntry struct {
	OID    string `json:"oid"`
	SHA256 string `json:"sha256"`
	Size   *int64 `json:"size"`
}

// tree returns every file of a commit. Their paths may be anything.
func (c *Client) tree(ctx context.Context, r httpclient.Request, repo, commit string) (_ []source.Entry, err error) {
	list := fileList{folders: []string{""}, entered: map[string]bool{}}
	var denied error
	// A mirror may ignore "recursive", so a folder that seems empty is asked about. Git has none.
	for len(list.folders) > 0 {
		folder := list.folders[0]
		if list.folders = list.folders[1:]; list.entered[folder] {
			continue
		}
		list.entered[folder] = true
		below := strings.FieldsFunc(folder, func(r rune) bool { return r == '/' })
		if r.URL, err = c.apiURL(repo, "tree", commit, below...); err != nil {
			return nil, err
		}
		if err := c.readTree(ctx, r, &list); folder != "" && (errcode.Is(err, errcode.FileNotFound) || errcode.Is(err, errcode.RepoNotFound)) {
			denied = r.Fail(errcode.Invalid, "%w: %.200q; check --hub, or tell whoever runs it", errDeniedFolder, folder)
		} else if err != nil {
			return nil, err
		}
	}
	return list.files, denied
}

// readTree adds all the pages of one folder to a list.
func (c *Client) readTree(ctx context.Context, r httpclient.Request, list *fileList) error {
	r.URL.RawQuery = "recursive=true&expand=false"
	for list.pages < maxPages {
		list.pages++
		var page []treeEntry
		header, err := c.getJSON(ctx, r, &page)
		if err != nil {
			return err
		}
		if err := list.add(page); errors.Is(err, errMasked) {
			return r.Gated()
		} else if errors.Is(err, errTooLong) {
			return r.Fail(errcode.Invalid,
				"%v, which is more than Kettle lists; download the part that you need with `hf download`, and share it with `kettle add`", err)
		} else if err != nil {
			return hostile(r, "%v", err)
		}
		target, more := httpclient.NextLink(header)
		if !more {
			return nil
		}
		if r.URL = c.nextPage(r.URL, target); r.URL == nil {
			return hostile(r, "its link to the next page leads elsewhere, and names no page of the hub's own")
		}
	}
	return hostile(r, "it has over %d pages", maxPages)
}

// nextPage returns the address of the page that a Link header names, or nil. Many mirrors pass on the header of the
// hub behind them. Such a link is never followed: its query, which says where the page starts, is asked of the mirror.
func (c *Client) nextPage(current *url.URL, link string) *url.URL {
	next, err := current.Parse(link)
	switch {
	case err != nil:
		return nil
	case c.http.OnHub(next) && strings.HasPrefix(next.Path, c.hub.Path+"/"):
		return next
	case next.RawQuery == "" || next.RawQuery == current.RawQuery:
		return nil
	}
	page := *current
	page.RawQuery = next.RawQuery
	return &page
}

// hostile reports a listing that no honest hub would send.
func hostile(r httpclient.Request, format string, args ...any) *errcode.Error {
	return r.Fail(errcode.Invalid,
		"the hub's listing cannot be used: %.300s; check --hub, or tell the repository's owner",
		fmt.Sprintf(format, args...))
}

// fileList gathers the files of a tree's pages.
type fileList struct {
	files   []source.Entry
	folders []string
	// entered has the folders that have been asked about, or in which something was listed.
	entered          map[string]bool
	pathBytes, pages int
}

func (l *fileList) add(page []treeEntry) error {
	for _, listed := range page {
		l.entered[path.Dir(path.Clean(listed.Path))] = true
		if listed.Type == "directory" {
			l.folders = append(l.folders, strings.TrimSuffix(listed.Path, "/"))
		} else if file, err := listed.entry(); err != nil {
			return fmt.Errorf("%.100q: %w", listed.Path, err)
		} else {
			l.files = append(l.files, file)
		}
		l.pathBytes += len(listed.Path)
		if len(l.files) > maxFiles || l.pathBytes > maxPathBytes {
			return errTooLong
		}
	}
	return nil
}

// entry names a listed file by the digest of its content. The outer oid of an
// LFS file is only that of its pointer.
func (t treeEntry) entry() (source.Entry, error) {
	kind, digest, size := source.GitBlob, t.OID, t.Size
	if len(digest) == sha256Digits {
		kind = source.GitBlob256
	}
	if t.LFS != nil {
		// Mirrors also spell the digest as a revision's siblings do, or as a pointer file does.
		digest = strings.TrimPrefix(cmp.Or(t.LFS.OID, t.LFS.SHA256), "sha256:")
		kind, size = source.SHA256, cmp.Or(t.LFS.Size, t.Size)
	}
	if t.XetHash != "" && (t.LFS == nil || digest == "") {
		kind, digest = source.Xet, t.XetHash
	}
	switch {
	case t.Type != "file":
		return source.Entry{}, errors.New("it is neither a file nor a folder")
	case strings.HasPrefix(digest, "*"):
		return source.Entry{}, errMasked
	case digest == "":
		return source.Entry{}, errors.New("it has no digest in oid or lfs.oid")
	case !isObjectName(digest), isLinked(kind) && len(digest) != sha256Digits:
		return source.Entry{}, errors.New("its digest is malformed")
	case size == nil || *size < 0 || *size > source.MaxSize:
		return source.Entry{}, errors.New("its size is missing or impossible")
	}
	file := source.Entry{Path: t.Path, Key: source.Key{Kind: kind, Size: *size}}
	if isObjectName(t.OID) {
		file.GitOID = t.OID
	}
	_, err := hex.Decode(file.Key.Digest[:], []byte(digest))
	return file, err
}

// isLinked reports whether files with some kind of key are kept outside git, and are read by a signed link.
func isLinked(kind source.Kind) bool { return kind == source.SHA256 || kind == source.Xet }

const sha256Digits = 2 * len(manifest.Hash{})

// isObjectName reports whether text could be git's name for a commit or a blob.
func isObjectName(text string) bool { return source.IsCommit(text) }
