package hub

import (
	"bytes"
	"io/fs"
	"strings"
)

// largestInGit is the size above which the hub keeps a file in LFS, as it does all safetensors files.
const largestInGit = 10 << 20

// ReadRepo reads a folder's files into memory, as a repository.
func ReadRepo(name string, folder fs.FS) (Repo, error) {
	repo := Repo{Name: name}
	err := fs.WalkDir(folder, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.HasPrefix(path, ".cache/") {
			return err
		}
		data, err := fs.ReadFile(folder, path)
		plain := len(data) <= largestInGit && !strings.HasSuffix(path, ".safetensors")
		repo.Files = append(repo.Files, File{Path: path, Size: int64(len(data)), Data: bytes.NewReader(data), Plain: plain})
		return err
	})
	return repo, err
}
