package httpfile

import (
	"bufio"
	"bytes"
	"encoding/json"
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
	textExtensions = []string{
		"", ".txt", ".md", ".mdx", ".rst", ".xml", ".jinja", ".jinja2", ".j2", ".tmpl", ".tpl", ".template",
		".vue", ".svelte", ".astro", ".hbs", ".mustache", ".ejs", ".erb", ".liquid", ".njk", ".twig", ".cshtml", ".razor",
	}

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

// isMessage reports whether a short body is what an API says in place of weights or an archive.
func isMessage(r httpclient.Request, resp *http.Response, body []byte) bool {
	return source.IsDataFile(fileName(r.URL)) && extension(r) != ".json" &&
		strings.Contains(resp.Header.Get("Content-Type"), "json") && bytes.HasPrefix(bytes.TrimSpace(body), []byte("{")) && json.Valid(body)
}

// sniff refuses a file that starts as a web page does, whatever its headers say, unless its name allows for that. Behind a proxy, whose
// own page the whole site would be given, the name of a text does not allow for the headers of a page too. It
// returns the body, which must be from the file's start, or else closes it.
func (c *Client) sniff(r httpclient.Request, resp *http.Response, body io.ReadCloser) (io.ReadCloser, error) {
	suspect := httpclient.IsHTML(resp.Header) && c.http.Proxy(resp.Request.URL) != ""
	if ext := extension(r); !misled(r, resp) && (slices.Contains(pageExtensions, ext) || !suspect && slices.Contains(textExtensions, ext)) {
		return body, nil
	}
	const enough = 1 << 10
	buffered := bufio.NewReaderSize(body, enough)
	if start, _ := buffered.Peek(enough); pageStart().Match(start) || isMessage(r, resp, start) { // The body gives any error again.
		_ = body.Close()
		return nil, r.Garbled(httpclient.ErrorPage)
	}
	return struct {
		io.Reader
		io.Closer
	}{buffered, body}, nil
}
