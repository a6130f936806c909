package conformance

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/cli"
	"github.com/kettle-swarm/kettle/internal/manifest"
)

// patternRun is a whole number of the pattern's periods.
var patternRun = func() []byte {
	run := make([]byte, 251<<12)
	for i := range run {
		run[i] = byte(i % 251)
	}
	return run
}()

// writePattern writes the specification's P(size).
func writePattern(t *testing.T, w io.Writer, size int64) {
	t.Helper()
	for ; size > 0; size -= int64(len(patternRun)) {
		_, err := w.Write(patternRun[:min(size, int64(len(patternRun)))])
		must(t, err)
	}
}

// createPattern makes a file that holds P(size), and any folders above it.
func createPattern(t *testing.T, path string, size int64) string {
	t.Helper()
	must(t, os.MkdirAll(filepath.Dir(path), 0o755))
	file, err := os.Create(path)
	must(t, err)
	writePattern(t, file, size)
	must(t, file.Close())
	return path
}

// latin1 is a byte string as the vectors spell it, one character for each byte.
type latin1 string

func (s *latin1) UnmarshalText(text []byte) error {
	var raw []byte
	for _, r := range string(text) {
		raw = append(raw, byte(r))
	}
	*s = latin1(raw)
	return nil
}

func loadVectors[Case any](t *testing.T, name string) (cases []Case) {
	t.Helper()
	decoder := json.NewDecoder(bytes.NewReader(readFile(t, "vectors/"+name+".json")))
	decoder.DisallowUnknownFields()
	must(t, decoder.Decode(&cases))
	return cases
}

// encodedHash covers a manifest's piece layers, which its identifier does not.
func encodedHash(m manifest.Manifest) manifest.Hash { return sha256Of(m.Encode()) }

func sha256Of(data []byte) manifest.Hash { return sha256.Sum256(data) }

// kettle runs a command line in this process.
func kettle(args ...string) (stdout, stderr string, code int) {
	var out, errs strings.Builder
	code = cli.Main(args, &out, &errs)
	return out.String(), errs.String(), code
}

// mustKettle returns the one line that a successful, silent command prints.
func mustKettle(t *testing.T, args ...string) string {
	t.Helper()
	stdout, stderr, code := kettle(args...)
	if code != 0 || stderr != "" || !strings.HasSuffix(stdout, "\n") {
		t.Fatalf("kettle %q: exit %d, stdout %q, stderr %q", args, code, stdout, stderr)
	}
	return strings.TrimSuffix(stdout, "\n")
}

// python is the path of an interpreter.
type python string

// findPython returns an interpreter that has a module. Debian's modules are
// visible only to Debian's own, which may not be the first on the path.
func findPython(t *testing.T, module, debianPackage string) python {
	t.Helper()
	for _, name := range []string{"/usr/bin/python3", "python3"} {
		if exec.CommandContext(t.Context(), name, "-c", "import "+module).Run() == nil {
			return python(name)
		}
	}
	missing := t.Skipf
	if os.Getenv("CI") == "true" {
		missing = t.Fatalf
	}
	missing("this test needs Python 3 with %s: install %s", module, debianPackage)
	return ""
}

func (p python) run(t *testing.T, stdin []byte, args ...string) string {
	t.Helper()
	var stderr strings.Builder
	cmd := exec.CommandContext(t.Context(), string(p), append([]string{"-B"}, args...)...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(stdin), &stderr
	stdout, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, &stderr)
	}
	return strings.TrimSpace(string(stdout))
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	must(t, err)
	return data
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}
