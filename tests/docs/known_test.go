package docs

import (
	"io/fs"
	"regexp"
	"strings"
	"testing"
)

var testName = regexp.MustCompile(`\bTest[A-Z]\w+`)

func TestKnownIssuesAndExpectedFailuresMatch(t *testing.T) {
	var issues strings.Builder
	for _, page := range pages(t) {
		if strings.HasPrefix(page, "docs/known-issues/") {
			issues.WriteString(withoutCodeBlocks(t, page))
		}
	}
	marked := expectedFailures(t)
	listed := map[string]bool{}
	for _, name := range testName.FindAllString(issues.String(), -1) {
		listed[name] = true
		if !marked[name] {
			t.Errorf("docs/known-issues names %s, which is not marked as expected to fail", name)
		}
	}
	for name := range marked {
		if !listed[name] {
			t.Errorf("%s is expected to fail, but docs/known-issues does not name it", name)
		}
	}
}

// expectedFailures returns the names of the tests that call the marker.
func expectedFailures(t *testing.T) map[string]bool {
	t.Helper()
	marked := map[string]bool{}
	paths, _ := sourceTree(t)
	for _, path := range paths {
		if !strings.HasSuffix(path, "_test.go") || strings.HasPrefix(path, "tests/docs/") {
			continue
		}
		text, err := fs.ReadFile(repository, path)
		if err != nil {
			t.Fatal(err)
		}
		for _, function := range strings.Split(string(text), "\nfunc ")[1:] {
			if strings.Contains(function, "knownissue.Expect(") {
				name, _, _ := strings.Cut(function, "(")
				marked[name] = true
			}
		}
	}
	return marked
}
