package trial

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"path"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/lab/client"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// browser returns an HTTP client whose connections start on a machine.
func (f *fleet) browser(i int) *http.Client {
	dial := func(ctx context.Context, network, address string) (conn net.Conn, err error) {
		err = f.lab.Network.OnNode(f.lab.Machines[i].Host, func() (err error) {
			conn, err = new(net.Dialer).DialContext(ctx, network, address)
			return err
		})
		return conn, err
	}
	return &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
}

// A sink takes a body, and can start over.
type sink interface {
	io.Writer
	Reset()
}

// fetch asks the machine's endpoint for a path, and copies the body. It returns the next page, if there is one.
// The outcome is recorded as the exit code that a command would have had.
func (c *caller) fetch(address, byteRange string, body sink) (next string) {
	ctx, cancel := context.WithTimeout(c.ctx, c.timeout)
	defer cancel()
	if c.Quit != "" && c.Quit != "freeze" {
		ctx, cancel = context.WithTimeout(ctx, c.Patience)
		defer cancel()
		defer func() { c.quit = c.quit || ctx.Err() != nil }()
	}
	endpoint := "http://" + client.Endpoint(c.machine.Node).String()
	method := http.MethodGet
	if c.Do == "head" {
		method = http.MethodHead
	}
	request, _ := http.NewRequestWithContext(ctx, method, endpoint+strings.TrimPrefix(address, endpoint), nil)
	if c.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	if byteRange != "" {
		request.Header.Set("Range", "bytes="+byteRange)
	}
	maps.Copy(request.Header, c.extra)
	request.Host = cmp.Or(c.extra.Get("Host"), request.Host)
	response, err := c.fleet.browser(c.on).Do(request)
	if err != nil {
		c.code, c.said = timedOut, err.Error()
		return ""
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusBadRequest {
		said, _ := io.ReadAll(response.Body)
		codes := map[int]int{401: denied, 403: denied, 404: notFound, 409: changing, 507: noRoom}
		c.code = cmp.Or(codes[response.StatusCode], timedOut)
		c.said = fmt.Sprint(response.Status, ": ", string(said))
		return ""
	}
	if response.StatusCode == http.StatusOK { // A server may answer a range with the whole file.
		body.Reset()
	}
	c.header = response.Header
	if !describes(response, byteRange) {
		c.code, c.said = 1, fmt.Sprint("the range ", byteRange, " was answered with ", response.Header)
	}
	if c.Quit == "freeze" {
		c.quit = true
		c.freeze()
	}
	if _, err := io.Copy(body, response.Body); err != nil {
		c.code, c.said = timedOut, err.Error()
	}
	for r := response; r != nil; r = r.Request.Response { // A redirect's headers count too.
		c.commit = cmp.Or(c.commit, r.Header.Get("X-Repo-Commit"))
		c.remembered = c.remembered || r.Header.Get("X-Kettle-Remembered") != ""
		c.unsure = c.unsure || r.Header.Get("X-Kettle-Unanswered") != ""
	}
	next, _, _ = strings.Cut(strings.TrimPrefix(response.Header.Get("Link"), "<"), ">")
	return next
}

// describes reports whether a partial response's headers say what it holds, and that is what was asked for.
func describes(response *http.Response, byteRange string) bool {
	var first, last, size int64
	_, err := fmt.Sscanf(response.Header.Get("Content-Range"), "bytes %d-%d/%d", &first, &last, &size)
	starts := strings.HasPrefix(byteRange, fmt.Sprint(first, "-")) || byteRange == fmt.Sprint("-", size-first)
	return response.StatusCode != http.StatusPartialContent || err == nil && starts && last < size &&
		response.ContentLength == last-first+1 && response.Request.Header.Get("If-Range") == ""
}

// trespass asks for a file as a web page would have its visitor's browser do.
func (c *caller) trespass() {
	c.extra = []http.Header{
		{"Host": {"rebound.example"}},
		{"Origin": {"https://page.example"}},
		{"Sec-Fetch-Site": {"cross-site"}},
		{"Referer": {"https://page.example/"}},
	}[c.Version%4]
	c.digest("/"+c.Target+"/resolve/main/"+shard, "0-0")
	c.got = nil
}

// revision splits the call's target as the hub's URLs do.
func (c *caller) revision() (repo, revision string) {
	repo, tag, _ := strings.Cut(c.Target, "@")
	return repo, cmp.Or(tag, c.asked.Commit, hub.DefaultBranch)
}

// get gets a whole file. Some clients have the start of another version, and must not be sent only the rest.
func (c *caller) get() {
	if c.Version%4 == 3 && c.Do == "get" {
		c.extra = http.Header{"If-Range": {`"another version"`}}
		c.download("1-")
		return
	}
	c.download("")
}

// head asks for a file's size and digest. A small file's is not a SHA-256.
func (c *caller) head() {
	if c.get(); !c.ok() {
		return
	}
	c.got[c.Only] = strings.Trim(c.header.Get("X-Linked-Etag"), `"`)
	if len(c.got[c.Only]) != 2*sha256.Size && c.Only != shard {
		c.got[c.Only] = anyDigest
	}
	if c.header.Get("Content-Length") != fmt.Sprint(c.size) {
		clear(c.got)
	}
}

// ranges gets a file in three parts, and has three ways to ask for the last.
// It names the commit, or they might be of different ones.
func (c *caller) ranges() {
	size := c.wanted(c.asked).Size()
	third := size / 3
	if third == 0 {
		c.download("0-")
		return
	}
	ends := []string{fmt.Sprint(2*third, "-"), fmt.Sprint("-", size-2*third), fmt.Sprint(2*third, "-", 2*size)}
	end := ends[(c.Version+slices.Index(tokens, c.Token))%len(ends)]
	c.download(fmt.Sprint("0-", third-1), fmt.Sprint(third, "-", 2*third-1), end)
}

func (c *caller) download(ranges ...string) {
	repo, revision := c.revision()
	c.digest("/"+repo+"/resolve/"+revision+"/"+c.Only, ranges...)
}

func (c *caller) webseed() { c.digest("/webseed/"+c.wanted(c.asked).Files[0].SHA256, "") }

func (c *caller) digest(address string, ranges ...string) {
	sum := sha256.New()
	for _, byteRange := range ranges {
		if c.fetch(address, byteRange, sum); c.code != 0 {
			return
		}
	}
	c.got, c.fresh = map[string]string{c.Only: fmt.Sprintf("%x", sum.Sum(nil))}, true
}

// tree lists a revision, page by page. The listing gives the digests of large files only.
func (c *caller) tree() {
	repo, revision := c.revision()
	if !strings.HasPrefix(repo, "datasets/") {
		repo = "models/" + repo
	}
	got := map[string]string{}
	for page := "/api/" + repo + "/tree/" + revision + "?recursive=true"; page != ""; {
		var body strings.Builder
		page = c.fetch(page, "", &body)
		var entries []entry
		_ = json.Unmarshal([]byte(body.String()), &entries) // The model misses what cannot be read.
		for _, e := range entries {
			if e.Type == "file" {
				got[e.Path] = cmp.Or(strings.Trim(e.LFS.OID, "*"), anyDigest)
			}
		}
	}
	c.got, c.fresh = got, true
	if c.ok() && c.By != "" {
		c.describe(repo)
	}
}

// describe asks the other questions about a commit's files, and leaves the call with none unless the answers agree.
func (c *caller) describe(repo string) {
	var body strings.Builder
	var info struct {
		SHA      string
		Siblings []struct{ RFilename string }
	}
	c.fetch("/api/"+repo+"/revision/"+c.asked.Commit, "", &body)
	agree := json.Unmarshal([]byte(body.String()), &info) == nil &&
		info.SHA == c.asked.Commit && len(info.Siblings) == len(c.got)
	sizes := map[string]int64{}
	for _, e := range c.asked.Files {
		if path.Dir(e.Path) == path.Dir(common) {
			sizes[e.Path] = e.Size
		}
	}
	if len(sizes) > 0 {
		var entries []entry
		c.fetch("/api/"+repo+"/tree/"+c.asked.Commit+"/"+path.Dir(common), "", &body)
		_ = json.Unmarshal([]byte(body.String()), &entries) // What cannot be read is missed.
		found := map[string]int64{}
		for _, e := range entries {
			if e.Type == "file" {
				found[e.Path] = e.Size
			}
		}
		agree = agree && maps.Equal(found, sizes)
	}
	if !agree {
		clear(c.got)
	}
}

// An entry is a file or a folder in a tree.
type entry struct {
	Type, Path string
	Size       int64
	LFS        struct{ OID string }
}
