package docs

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

var repository = os.DirFS("../..")

var (
	codeBlock  = regexp.MustCompile("(?ms)^```.*?^```")
	inlineCode = regexp.MustCompile("`[^`\n]*`")
	link       = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading    = regexp.MustCompile(`(?m)^#+ (.+)$`)
	notInSlug  = regexp.MustCompile(`[^\pL\pN _-]`)
)

// The journal is not revised, so it may name headings that have gone from other pages.
func TestRelativeLinksResolve(t *testing.T) {
	for _, page := range pages(t) {
		prose := inlineCode.ReplaceAllString(withoutCodeBlocks(t, page), "")
		for _, match := range link.FindAllStringSubmatch(prose, -1) {
			if strings.Contains(match[1], "://") {
				continue
			}
			file, anchor, hasAnchor := strings.Cut(match[1], "#")
			target := page
			if file != "" {
				target = path.Join(path.Dir(page), file)
			}
			mayBeGone := strings.HasPrefix(page, "journal/") && !strings.HasPrefix(target, "journal/")
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s links to %s, which does not exist", page, match[1])
			} else if hasAnchor && !mayBeGone && !anchors(t, target)[anchor] {
				t.Errorf("%s links to %s, but %s has no such heading", page, match[1], target)
			}
		}
	}
}

func TestEveryPageIsInAnIndex(t *testing.T) {
	for _, page := range pages(t) {
		if path.Base(page) == "README.md" || path.Dir(page) == "." {
			continue
		}
		folder := path.Dir(page)
		if _, err := fs.Stat(repository, folder+"/README.md"); err != nil {
			folder = path.Dir(folder)
		}
		name := strings.TrimPrefix(page, folder+"/")
		if index := folder + "/README.md"; !strings.Contains(withoutCodeBlocks(t, index), "]("+name+")") {
			t.Errorf("%s does not link to %s; add a line for it", index, name)
		}
	}
}

func TestEveryBugsEntrySaysWhoFoundIt(t *testing.T) {
	for _, page := range pages(t) {
		if path.Dir(page) == "journal/bugs" && path.Base(page) != "README.md" && !strings.Contains(withoutCodeBlocks(t, page), "\nFound by: ") {
			t.Errorf(`%s needs a line that begins "Found by: "`, page)
		}
	}
}

// pages returns the Markdown files at the repository's root, and those in the folders that hold documents.
func pages(t *testing.T) []string {
	t.Helper()
	var all []string
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/*/*.md", "journal/*.md", "journal/bugs/*.md", "tests/*/README.md"} {
		names, err := fs.Glob(repository, pattern)
		if err != nil || len(names) == 0 {
			t.Fatalf("nothing matches %s: %v", pattern, err)
		}
		all = append(all, names...)
	}
	return all
}

// anchors returns the fragments that GitHub makes of a page's headings.
func anchors(t *testing.T, page string) map[string]bool {
	t.Helper()
	all := map[string]bool{}
	for _, match := range heading.FindAllStringSubmatch(withoutCodeBlocks(t, page), -1) {
		slug := strings.ReplaceAll(notInSlug.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
		unique := slug
		for n := 1; all[unique]; n++ {
			unique = fmt.Sprintf("%s-%d", slug, n)
		}
		all[unique] = true
	}
	return all
}

func withoutCodeBlocks(t *testing.T, page string) string {
	t.Helper()
	text, err := fs.ReadFile(repository, page)
	if err != nil {
		t.Fatal(err)
	}
	return codeBlock.ReplaceAllString(string(text), "")
}
