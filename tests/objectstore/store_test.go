//go:build linux

package objectstore

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/time/rate"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

// The exit codes that these tests expect.
const (
	invalid  = 2
	notFound = 3
	denied   = 4
	timedOut = 5
)

const (
	bucket = "models"
	// region is not the default, and no user sets it, so every node has to find it out.
	region = "eu-north-1"
	mib    = 1 << 20
)

// server returns the path of the S3 server, which Go builds once and then keeps in its cache.
var server = sync.OnceValues(func() (string, error) {
	build := exec.Command("go", "tool", "-modfile=tools/s3.mod", "-n", "versitygw")
	build.Dir = "../.."
	build.Stderr = os.Stderr
	path, err := build.Output()
	return strings.TrimSpace(string(path)), err
})

// secretOf returns the secret key that goes with an access key.
func secretOf(user string) string { return "long-random-s3cret-of-" + user }

// store is an S3 server with one bucket. Nodes reach it through a relay, which counts the bytes and can misbehave.
type store struct {
	*cluster.Cluster
	// URL is the relay's, and direct is the server's own host and port.
	URL, direct string
	admin       *minio.Client
	// folder has the objects as files, under their bucket's name.
	folder string

	sent  atomic.Int64
	limit *rate.Limiter
	// fault, if set, sees each request first, and reports whether it has answered it.
	fault atomic.Pointer[func(w http.ResponseWriter, r *http.Request) bool]
	relay http.Handler
}

func startStore(c *cluster.Cluster) *store {
	program, err := server()
	if err != nil {
		cluster.Missing(c.T, fmt.Sprintf("an S3 server, which Go downloads once and builds from tools/s3.mod (%v)", err))
	}
	// An IP of the store's own keeps other tests from taking its port.
	var ip [3]byte
	_, _ = rand.Read(ip[:])
	direct := net.IPv4(127, ip[0]%100+2, ip[1], ip[2]%254+1).String() + ":22100"
	s := &store{Cluster: c, direct: direct, folder: c.TempDir(), limit: rate.NewLimiter(rate.Inf, mib)}

	process := exec.Command(program, "--port", s.direct, "--access", "root", "--secret", secretOf("root"),
		"--region", region, "--iam-dir", c.TempDir(), "--keep-alive", "--quiet",
		"posix", "--sidecar", c.TempDir(), s.folder)
	c.Must(process.Start())
	c.Cleanup(func() {
		_ = process.Process.Kill()
		_ = process.Wait()
	})
	s.admin = s.client(s.direct, "root")
	c.Await("the store answers", func() bool {
		conn, err := net.Dial("tcp", s.direct)
		return err == nil && conn.Close() == nil
	})
	c.Must(s.admin.MakeBucket(c.Context(), bucket, minio.MakeBucketOptions{Region: region}))

	s.relay = &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(&url.URL{Scheme: "http", Host: s.direct})
			r.Out.Host = r.In.Host // It is signed.
		},
		Transport:    &http.Transport{DisableCompression: true},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}
	front := httptest.NewServer(s)
	c.Cleanup(front.Close)
	s.URL = front.URL
	return s
}

func (s *store) client(host, user string) *minio.Client {
	keys := credentials.NewStaticV4(user, secretOf(user), "")
	client, err := minio.New(host, &minio.Options{Creds: keys, Region: region})
	s.Must(err)
	return client
}

func (s *store) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if isRead(r) {
		w = &meter{ResponseWriter: w, store: s, request: r}
	}
	if fault := s.fault.Load(); fault == nil || !(*fault)(w, r) {
		s.relay.ServeHTTP(w, r)
	}
}

// isRead reports whether a request is for bytes of an object.
func isRead(r *http.Request) bool { return r.Method == http.MethodGet && r.Header.Get("Range") != "" }

// inject replaces the store's fault. Nil lifts it.
func (s *store) inject(fault func(w http.ResponseWriter, r *http.Request) bool) {
	if fault == nil {
		s.fault.Store(nil)
	} else {
		s.fault.Store(&fault)
	}
}

// refuse answers as S3 does when it fails.
func refuse(w http.ResponseWriter, status int, code string) bool {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
	return true
}

// meter counts and paces the bytes of objects.
type meter struct {
	http.ResponseWriter
	store   *store
	request *http.Request
}

func (m *meter) Write(p []byte) (int, error) {
	if err := m.store.limit.WaitN(m.request.Context(), len(p)); err != nil {
		return 0, err
	}
	n, err := m.ResponseWriter.Write(p)
	m.store.sent.Add(int64(n))
	return n, err
}

// costs fails the test unless the store has sent between one and 1.3 times so many bytes.
func (s *store) costs(size int) {
	s.Helper()
	copies := float64(s.sent.Load()) / float64(size)
	s.Logf("the store sent %.3f copies", copies)
	if copies < 1 || copies > 1.3 {
		s.Errorf("the store sent %.2f copies", copies)
	}
}

// as returns a user with the store's address and an access key in the environment. The key may be empty.
func (s *store) as(u cluster.User, key string) cluster.User {
	u = u.With("AWS_ENDPOINT_URL="+s.URL, "AWS_EC2_METADATA_DISABLED=true")
	if key == "" {
		return u
	}
	return u.With("AWS_ACCESS_KEY_ID="+key, "AWS_SECRET_ACCESS_KEY="+secretOf(key))
}

// manage runs one of the server's commands for accounts.
func (s *store) manage(args ...string) {
	program, _ := server()
	login := []string{"admin", "--access", "root", "--secret", secretOf("root"), "--region", region}
	login = append(login, "--endpoint-url", "http://"+s.direct)
	if out, err := exec.Command(program, append(login, args...)...).CombinedOutput(); err != nil {
		s.Fatalf("%v: %s", err, out)
	}
}

func (s *store) addUsers(names ...string) {
	for _, name := range names {
		s.manage("create-user", "--access", name, "--secret", secretOf(name), "--role", "user")
	}
}

// allow replaces the bucket's policy. Each user may list the bucket, and read the keys that match a pattern.
func (s *store) allow(patterns map[string]string) {
	var statements []string
	for user, pattern := range patterns {
		const statement = `{"Effect": "Allow", "Principal": %q, "Action": %q, "Resource": "arn:aws:s3:::%s"}`
		statements = append(statements, fmt.Sprintf(statement, user, "s3:ListBucket", bucket),
			fmt.Sprintf(statement, user, "s3:GetObject", bucket+"/"+pattern))
	}
	policy := `{"Version": "2012-10-17", "Statement": [` + strings.Join(statements, ",") + `]}`
	s.Must(s.admin.SetBucketPolicy(s.Context(), bucket, policy))
}

// upload is a way to put an object in the store.
type upload int

const (
	// plain gives the object no checksum, and compressed also marks it with a Content-Encoding.
	plain upload = iota
	compressed
	// withDigest gives it the SHA-256 of its content, and inParts only that of its parts' digests.
	withDigest
	inParts
)

// put uploads random bytes, and returns them.
func (s *store) put(key string, size int, how upload) []byte {
	s.Helper()
	content := make([]byte, size)
	_, _ = rand.Read(content)
	options := minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true}
	switch how {
	case inParts:
		s.putInParts(key, content)
		return content
	case compressed:
		options.ContentEncoding = "gzip"
	case withDigest:
		options.UserMetadata = map[string]string{"X-Amz-Checksum-Sha256": checksum(content)}
	}
	_, err := s.admin.PutObject(s.Context(), bucket, key, bytes.NewReader(content), int64(size), options)
	s.Must(err)
	return content
}

func (s *store) putInParts(key string, content []byte) {
	core := minio.Core{Client: s.admin}
	id, err := core.NewMultipartUpload(s.Context(), bucket, key,
		minio.PutObjectOptions{UserMetadata: map[string]string{"X-Amz-Checksum-Algorithm": "SHA256"}})
	s.Must(err)
	var parts []minio.CompletePart
	for data := range slices.Chunk(content, 5*mib) {
		sum := checksum(data)
		options := minio.PutObjectPartOptions{CustomHeader: http.Header{"X-Amz-Checksum-Sha256": {sum}}}
		options.DisableContentSha256 = true
		part, err := core.PutObjectPart(s.Context(), bucket, key, id, len(parts)+1,
			bytes.NewReader(data), int64(len(data)), options)
		s.Must(err)
		parts = append(parts, minio.CompletePart{PartNumber: part.PartNumber, ETag: part.ETag, ChecksumSHA256: sum})
	}
	_, err = core.CompleteMultipartUpload(s.Context(), bucket, key, id, parts, minio.PutObjectOptions{})
	s.Must(err)
}

// checksum returns a SHA-256 as S3 spells it.
func checksum(data []byte) string {
	sum := sha256.Sum256(data)
	return base64.StdEncoding.EncodeToString(sum[:])
}

// presign returns a URL by which anyone may read an object for a while.
func (s *store) presign(user, key string, life time.Duration) string {
	client := s.client(strings.TrimPrefix(s.URL, "http://"), user)
	signed, err := client.PresignedGetObject(s.Context(), bucket, key, life, nil)
	s.Must(err)
	return signed.String()
}

// files is the content of a folder, by path.
type files map[string][]byte

func (f files) size() (total int) {
	for _, content := range f {
		total += len(content)
	}
	return total
}

// holds fails the test unless a folder has exactly the given files.
func (s *store) holds(dir string, want files) {
	s.Helper()
	found := 0
	_ = fs.WalkDir(os.DirFS(dir), ".", func(path string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() {
			return nil
		}
		found++
		content, err := os.ReadFile(filepath.Join(dir, path))
		if wanted, ok := want[path]; err != nil || !ok || !bytes.Equal(content, wanted) {
			s.Errorf("%s in %s is not the store's (%v)", path, dir, err)
		}
		return nil
	})
	if found != len(want) {
		s.Errorf("%s has %d files, not %d", dir, found, len(want))
	}
}

// pull is a `kettle pull` into a new folder.
type pull struct {
	store *store
	dir   string
	wait  func() cluster.Result
}

func (s *store) pull(u cluster.User, n *cluster.Node, target string, flags ...string) pull {
	dir := filepath.Join(u.Home, rand.Text())
	args := append([]string{"pull", "--data", n.Data, target, "--to", dir}, flags...)
	return pull{s, dir, u.Start("kettle", args...)}
}

// ends waits for the pull, checks its exit code and its folder, and returns all that it printed.
func (p pull) ends(code int, want files) string {
	p.store.Helper()
	r := p.wait()
	if r.Code != code {
		p.store.Fatalf("a pull exited with %d, not %d:\n%s\n%s", r.Code, code, r.Stdout, r.Stderr)
	}
	p.store.holds(p.dir, want)
	return r.Stdout + r.Stderr
}

func (s *store) says(output, text string) {
	s.Helper()
	if !strings.Contains(output, text) {
		s.Errorf("%q is not in:\n%s", text, output)
	}
}

// keepsSecret fails the test if a node shows a secret, or has it in its log or anywhere on its disk.
func (s *store) keepsSecret(n *cluster.Node, secret string) {
	s.Helper()
	if strings.Contains(n.Status()+n.Run(0, "kettle", "ls", "--json", "--data", n.Data).Stdout, secret) {
		s.Errorf("%s shows a secret", n.Listen)
	}
	_ = filepath.WalkDir(n.Home, func(path string, e fs.DirEntry, err error) error {
		if err == nil && e.Type().IsRegular() {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(secret)) {
				s.Errorf("%s has a secret", path)
			}
		}
		return nil
	})
}
