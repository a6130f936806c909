package vfs

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Abs is filepath.Abs for a path that a user has given. That takes ".." as text, whereas the system goes up from where a
// symbolic link leads, also one by which the current folder was entered.
func Abs(path string) (string, error) {
	if !slices.Contains(strings.Split(path, "/"), "..") {
		return filepath.Abs(path)
	}
	if !filepath.IsAbs(path) {
		current, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = current + "/" + path
	}
	reached := "/"
	for name := range strings.SplitSeq(path, "/") {
		if name == ".." {
			if resolved, err := filepath.EvalSymlinks(reached); err == nil { // Otherwise it has yet to be made.
				reached = resolved
			}
		}
		reached = filepath.Join(reached, name)
	}
	return reached, nil
}
