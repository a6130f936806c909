package docs

import (
	"io/fs"
	"regexp"
	"strings"
	"testing"
)

var testName = regexp.MustCompile(`\bTest[A-Z]\w+`)

func TestKnownIssuesAndExpectedFailuresMatch(t *testing.T) {
	_, section, found := strings.Cut(withoutCodeBlocks(t, "README.md"), "\n## Known issues\n")
	if !found {
		t.Fatal("the README has no known issues")
	}
	section, _, _ = strings.Cut(section, "\n## ")
	marked := expectedFailures(t)
	listed := map[string]bool{}
	for _, name := range testName.FindAllString(section, -1) {
		listed[name] = true
		if !marked[name] {
			t.Errorf("the README's known issues name %s, which is not marked as expected to fail", name)
		}
	}
	for name := range marked {
		if !listed[name] {
			t.Errorf("%s is expected to fail, but the README's known issues do not name it", name)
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
