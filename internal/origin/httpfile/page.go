package httpfile

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// A proxy or a server may send a login form or a maintenance notice, with status 200, in place of any file. Nothing tells that
// page from one that was asked for. So a web page is delivered only if a digest or a checksum vouches for it.

var (
	pageExtensions   = []string{".html", ".htm", ".xhtml", ".shtml"}
	scriptExtensions = []string{".php", ".asp", ".aspx", ".jsp"}
	// Texts of these kinds may begin with a tag.
	textExtensions = []string{
		"", ".txt", ".md", ".mdx", ".rst", ".xml", ".jinja", ".jinja2", ".j2", ".tmpl", ".tpl", ".template",
		".vue", ".svelte", ".astro", ".hbs", ".mustache", ".ejs", ".erb", ".liquid", ".njk", ".twig", ".cshtml", ".razor",
	}

	documentStart = startsWithTag(`!doctype\s+html|html`)
	fragmentStart = startsWithTag(`head|body|meta|title|script`)
	commonTag     = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`(?i)<(html|head|body|meta|title|script|style|link|iframe|form|table|center|div|span|pre|h[1-6]|p|a|br|hr)[\s/>]`)
	})
)

func startsWithTag(tags string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`(?is)^\x{feff}?\s*(<\?xml.*?\?>\s*)?(<!--.*?-->\s*)*<(` + tags + `)[\s>]`)
	})
}

func extension(r httpclient.Request) string { return strings.ToLower(path.Ext(fileName(r.URL))) }

// namesPage reports whether a URL has the name of a web page, or of a script that may make one.
func namesPage(r httpclient.Request) bool {
	return slices.Contains(pageExtensions, extension(r)) || slices.Contains(scriptExtensions, extension(r))
}

// misled reports whether a request for what is no page has been redirected to another name.
func misled(r httpclient.Request, resp *http.Response) bool {
	return fileName(r.URL) != fileName(resp.Request.URL) && !namesPage(r)
}

// checkPage refuses a response whose headers show that it is not the file. Servers guess text/html for many texts, so a
// name that says nothing is left to [sniff], unless the request has been misled.
func checkPage(r httpclient.Request, resp *http.Response) error {
	name := fileName(r.URL)
	if httpclient.IsHTML(resp.Header) && resp.StatusCode < http.StatusMultipleChoices && (misled(r, resp) || source.IsDataFile(name)) {
		return r.Garbled(httpclient.ErrorPage)
	}
	return httpclient.CheckContent(r, resp, name)
}

// isMessage reports whether the start of a body is what an API or a proxy says in place of weights or an archive. Whole is set if there is no more.
func isMessage(r httpclient.Request, resp *http.Response, start []byte, whole bool) bool {
	if !source.IsDataFile(fileName(r.URL)) || !httpclient.IsText(start) {
		return false
	}
	kind, trimmed := resp.Header.Get("Content-Type"), bytes.TrimSpace(start)
	structured := bytes.HasPrefix(trimmed, []byte("{")) || bytes.HasPrefix(trimmed, []byte("["))
	sentence := whole && strings.HasPrefix(kind, "text/plain") && bytes.Contains(trimmed, []byte(" "))
	switch extension(r) {
	case ".json":
		return sentence && !structured && !json.Valid(start)
	case ".bin", ".ckpt", ".pth": // These name no one format.
		return sentence || strings.Contains(kind, "json") && structured && json.Valid(start)
	}
	return true
}

// isPage reports whether a body with the given start is a web page. The type alone says little, since scripts send text/html by default.
func isPage(r httpclient.Request, resp *http.Response, start []byte) bool {
	namesText := slices.Contains(textExtensions, extension(r)) && !misled(r, resp)
	typedAsPage := httpclient.IsHTML(resp.Header) && httpclient.IsText(start)
	return documentStart().Match(start) || !namesText && fragmentStart().Match(start) || typedAsPage && commonTag().Match(start)
}

// sniff refuses a web page. Set checked if the file has a checksum: it may then be a page if its name allows for that. Sniff
// returns the body, which must be from the file's start, or else closes it.
func sniff(r httpclient.Request, resp *http.Response, body io.ReadCloser, checked bool) (io.ReadCloser, error) {
	if checked && !misled(r, resp) && (namesPage(r) || slices.Contains(textExtensions, extension(r))) {
		return body, nil
	}
	const enough = 1 << 10
	buffered := bufio.NewReaderSize(body, enough)
	start, err := buffered.Peek(enough) // The body gives any error again.
	page := isPage(r, resp, start)
	// The rest of a cut body is asked for without its start, so a start that may be a page's must not be kept.
	cutInTag := err != nil && !errors.Is(err, io.EOF) && bytes.HasPrefix(bytes.TrimLeft(start, "\ufeff \t\r\n"), []byte("<"))
	const advice = "if you want that page, add #sha256=DIGEST to the URL"
	switch {
	case page && slices.Contains(pageExtensions, extension(r)): // To wait would not help.
		err = r.Misconfigured("this is a web page, which cannot be told from one that a proxy sends in its place; " + advice)
	case page && !source.IsDataFile(fileName(r.URL)):
		err = r.Garbled("%s (%s)", httpclient.ErrorPage, advice)
	case page:
		err = r.Garbled(httpclient.ErrorPage)
	case isMessage(r, resp, start, errors.Is(err, io.EOF) && resp.StatusCode == http.StatusOK):
		err = r.Garbled("a text in place of the file (if you want that text, add #sha256=DIGEST to the URL)")
	case !cutInTag:
		return struct {
			io.Reader
			io.Closer
		}{buffered, body}, nil
	}
	_ = body.Close()
	return nil, err
}
