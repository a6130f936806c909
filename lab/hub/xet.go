package hub

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/lab/history"
)

// xetFileInfo is the type of answer that the JavaScript client asks of the resolver, in place of a redirect.
const xetFileInfo = "application/vnd.xet-fileinfo+json"

// A xetGrant is what a read token allows: the files of one commit, for a time.
type xetGrant struct {
	commit  *commit
	expires time.Time
}

// serveXetToken lets a caller who may read a repository use the Xet service, which shares the CDN's address.
func (x *exchange) serveXetToken(r *repo, c *commit) {
	switch {
	case !r.xet:
		x.fail(http.StatusNotFound, "", "Xet is not enabled for this repository")
	case !x.mayRead(r):
		x.fail(http.StatusForbidden, "GatedRepo", "Access to model "+r.name+" is restricted.")
	default:
		grant := xetGrant{c, time.Now().Add(x.hub.cfg.LinkLifetime)}
		token := "xet_" + x.site.signer.sign(fmt.Sprint(c.sha, grant.expires))
		x.site.xetGrants.Store(token, grant)
		x.replyJSON(http.StatusOK, map[string]any{
			"accessToken": token, "exp": grant.expires.Unix(), "casUrl": "http://" + x.cdnHost(),
		})
	}
}

// mayReconstruct reports whether the request's token covers a file.
func (x *exchange) mayReconstruct(file *xetFile) bool {
	stored, _ := x.site.xetGrants.Load(x.token())
	grant, ok := stored.(xetGrant)
	return ok && time.Now().Before(grant.expires) &&
		slices.ContainsFunc(grant.commit.entries, func(e entry) bool { return e.blob.sha256 == file.blob.sha256 })
}

// A span is a range in a reconstruction. One of chunks leaves its end out, and one of bytes includes it.
type span struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// A term is a run of chunks that are next to each other both in a file and in a xorb.
type term struct {
	Hash   string `json:"hash"`
	Range  span   `json:"range"`
	Length int64  `json:"unpacked_length"`

	xorb   *storedXorb
	offset int64 // in the file
}

// terms returns the terms of the chunks that hold any of a range of the file.
func (f *xetFile) terms(from, to int64) []term {
	first, _ := slices.BinarySearchFunc(f.chunks, from, func(c fileChunk, from int64) int {
		return cmp.Compare(c.offset+c.length-1, from)
	})
	var terms []term
	for _, c := range f.chunks[first:] {
		if c.offset >= to {
			break
		}
		index := int64(c.index)
		if n := len(terms); n == 0 || terms[n-1].xorb != c.xorb || terms[n-1].Range.End != index {
			terms = append(terms, term{Hash: c.xorb.hash, Range: span{index, index}, xorb: c.xorb, offset: c.offset})
		}
		terms[len(terms)-1].Range.End++
		terms[len(terms)-1].Length += c.length
	}
	return terms
}

// serveReconstruction says which chunks make up a file, or the range of it that the request names.
func (x *exchange) serveReconstruction(file *xetFile) {
	if file == nil || !x.mayReconstruct(file) {
		x.fail(http.StatusUnauthorized, "", "The token has expired, or is not for this file")
		return
	}
	from, to, ranged := parseRange(x.r.Header.Get("Range"), file.blob.size)
	if !ranged {
		from = 0
		to = file.blob.size
	}
	if from >= to {
		x.reply(http.StatusRequestedRangeNotSatisfiable, "text/plain", nil)
		return
	}
	shared := x.hub.xet.sharedBytes(file, from, to)
	x.amend(func(r *history.Response) { r.File, r.Spared = file.blob.sha256, shared })
	terms := file.terms(from, to)
	xorbs := map[string][]any{}
	for _, t := range terms {
		stored := span{t.xorb.starts[t.Range.Start], t.xorb.starts[t.Range.End] - 1}
		query := url.Values{
			"Expires": {strconv.FormatInt(time.Now().Add(x.hub.cfg.LinkLifetime).Unix(), 10)},
			"Range":   {fmt.Sprintf("bytes=%d-%d", stored.Start, stored.End)},
			// These two are for the log, which counts the bytes toward the file.
			"File":  {file.blob.xetHash()},
			"Shift": {strconv.FormatInt(t.offset-stored.Start, 10)},
		}
		link := "/xorbs/default/" + t.Hash + "?" + query.Encode()
		xorbs[t.Hash] = append(xorbs[t.Hash], map[string]any{
			"url":    "http://" + x.cdnHost() + link + signatureField + x.site.signer.sign(link),
			"ranges": []map[string]span{{"chunks": t.Range, "bytes": stored}},
		})
	}
	x.replyJSON(http.StatusOK, map[string]any{
		"offset_into_first_range": from - terms[0].offset, "terms": terms, "xorbs": xorbs,
	})
}

// routeXorb returns the handler for a xorb. It is served as content that counts toward the file in its link.
func (x *exchange) routeXorb(hash string) handler {
	query := x.r.URL.Query()
	stored, file := x.hub.xet.xorb(hash), x.hub.xet.file(query.Get("File"))
	if stored == nil || file == nil {
		return handler{history.CDN, func() { x.serveCDN(nil) }}
	}
	x.path = file.path
	x.shift, _ = strconv.ParseInt(query.Get("Shift"), 10, 64)
	return handler{history.CDN, func() {
		defer x.amend(func(r *history.Response) { r.Spared = stored.gain(r.Offset-x.shift, r.Offset-x.shift+r.Sent) })
		x.serveCDN(&blob{data: bytes.NewReader(stored.data), size: int64(len(stored.data)), sha256: file.blob.sha256})
	}}
}

// wantsXetFileInfo reports whether a caller of the resolver would rather be told of Xet than be redirected.
func (x *exchange) wantsXetFileInfo() bool {
	return strings.Contains(x.r.Header.Get("Accept"), xetFileInfo)
}
