package docs

import (
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	// sourcePath matches a Go file, or anything below one of the repository's own folders.
	sourcePath = regexp.MustCompile(`^([\w/]+\.go|(cmd|deploy|internal|lab|scenarios|tests|tools)/[\w/.-]*)$`)
	// goName matches a test, or an exported name with its package, such as lease.Table.Plan.
	goName = regexp.MustCompile(`^((Test|Fuzz|Benchmark)[A-Z]\w+|[a-z]+(\.[A-Z]\w*[a-z]\w*)+)$`)
	word   = regexp.MustCompile(`\w+`)
)

// The journal is left out, because it describes the code as it was.
func TestNamesInTheDocsExist(t *testing.T) {
	paths, words := sourceTree(t)
	for _, page := range pages(t) {
		if strings.HasPrefix(page, "journal/") {
			continue
		}
		for _, code := range inlineCode.FindAllString(withoutCodeBlocks(t, page), -1) {
			name := strings.TrimSuffix(strings.Trim(code, "`"), "/")
			switch {
			case sourcePath.MatchString(name):
				if !slices.ContainsFunc(paths, func(p string) bool { return strings.HasSuffix("/"+p, "/"+name) }) {
					t.Errorf("%s mentions %s, which is not in the repository", page, code)
				}
			case goName.MatchString(name):
				if slices.ContainsFunc(strings.Split(name, "."), func(part string) bool { return !words[part] }) {
					t.Errorf("%s mentions %s, which no Go file has", page, code)
				}
			}
		}
	}
}

// sourceTree returns the path of every file and folder of source, and the words of the Go files outside comments.
func sourceTree(t *testing.T) (paths []string, words map[string]bool) {
	t.Helper()
	words = map[string]bool{}
	visit := func(path string, _ fs.DirEntry, err error) error {
		paths = append(paths, path)
		if err != nil || !strings.HasSuffix(path, ".go") {
			return err
		}
		text, err := fs.ReadFile(repository, path)
		for line := range strings.Lines(string(text)) {
			code, _, _ := strings.Cut(line, "//")
			for _, w := range word.FindAllString(code, -1) {
				words[w] = true
			}
		}
		return err
	}
	for _, folder := range []string{"cmd", "deploy", "internal", "lab", "scenarios", "tests", "tools"} {
		if err := fs.WalkDir(repository, folder, visit); err != nil {
			t.Fatal(err)
		}
	}
	return paths, words
}
