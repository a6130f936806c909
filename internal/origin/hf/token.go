package hf

import (
	"os"
	"path/filepath"
	"strings"
)

// Token returns the calling user's hub token, or "" if there is none. Like the
// hub's own clients it tries HF_TOKEN, then HUGGING_FACE_HUB_TOKEN, then the
// file that `hf auth login` writes.
func Token() string {
	for _, name := range []string{"HF_TOKEN", "HUGGING_FACE_HUB_TOKEN"} {
		if token := strings.TrimSpace(os.Getenv(name)); token != "" {
			return token
		}
	}
	text, _ := os.ReadFile(tokenPath()) // no readable file, no token
	return strings.TrimSpace(string(text))
}

func tokenPath() string {
	path := "~/.cache/huggingface/token"
	if file := os.Getenv("HF_TOKEN_PATH"); file != "" {
		path = file
	} else if dir := os.Getenv("HF_HOME"); dir != "" {
		path = filepath.Join(dir, "token")
	} else if dir := os.Getenv("XDG_CACHE_HOME"); dir != "" {
		path = filepath.Join(dir, "huggingface", "token")
	}
	rest, inHome := strings.CutPrefix(path, "~/")
	if home, err := os.UserHomeDir(); inHome && err == nil {
		return filepath.Join(home, rest)
	}
	return path
}
