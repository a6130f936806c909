package httpfile

import (
	"bufio"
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

// Without a digest, only its looks tell a page for signing in, or a notice of maintenance, from the file.

var (
	pageExtensions = []string{".html", ".htm", ".xhtml", ".shtml", ".php", ".asp", ".aspx", ".jsp"}
	textExtensions = []string{"", ".txt", ".md", ".xml", ".jinja", ".tmpl"}

	pageStart = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`(?is)^\x{feff}?\s*(<\?xml.*?\?>\s*)?(<!--.*?-->\s*)*<(!doctype\s+html|html|head|body|meta|title|script)[\s>]`)
	})
)

func extension(r httpclient.Request) string { return strings.ToLower(path.Ext(fileName(r.URL))) }

// misled reports whether a request for what is no page has been redirected to another name.
func misled(r httpclient.Request, resp *http.Response) bool {
	return fileName(r.URL) != fileName(resp.Request.URL) && !slices.Contains(pageExtensions, extension(r))
}

// checkPage refuses a response whose headers show that it is not the file. Servers guess text/html for many texts, so a
// name that says nothing gets the benefit of the doubt, unless it has been misled.
func checkPage(r httpclient.Request, resp *http.Response) error {
	name := fileName(r.URL)
	if httpclient.IsHTML(resp.Header) && resp.StatusCode < http.StatusMultipleChoices && (misled(r, resp) || source.IsDataFile(name)) {
		return r.Garbled(httpclient.ErrorPage)
	}
	return httpclient.CheckContent(r, resp, name)
}

// sniff refuses a file that starts as a web page does, whatever its headers say, unless its name allows for that. It
// returns the body, which must be from the file's start, or else closes it.
func sniff(r httpclient.Request, resp *http.Response, body io.ReadCloser) (io.ReadCloser, error) {
	if ext := extension(r); !misled(r, resp) && slices.Contains(slices.Concat(pageExtensions, textExtensions), ext) {
		return body, nil
	}
	const enough = 1 << 10
	buffered := bufio.NewReaderSize(body, enough)
	if start, _ := buffered.Peek(enough); pageStart().Match(start) { // The body gives any error again.
		_ = body.Close()
		return nil, r.Garbled(httpclient.ErrorPage)
	}
	return struct {
		io.Reader
		io.Closer
	}{buffered, body}, nil
}
