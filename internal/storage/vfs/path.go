package vfs

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Abs is filepath.Abs for a path that a user has given; see [WithoutDots].
func Abs(path string) (string, error) {
	path, err := WithoutDots(path)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

// WithoutDots returns a path to the same place that has no "..". Package filepath takes those as text, whereas the system
// goes up from where a symbolic link leads, also one by which the current folder was entered.
func WithoutDots(path string) (string, error) {
	if !slices.Contains(strings.Split(path, "/"), "..") {
		return path, nil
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
