package hf

import (
	"cmp"
	"os"
	"os/user"
	"regexp"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file reads the variables of huggingface_hub as its constants.py does, so that both find the same cache and
// the same token. The one difference is that an empty variable counts as unset, and not as the current folder.

// CacheDir returns the cache folder that the calling user's clients would use.
func CacheDir() (string, error) {
	dir := cmp.Or(os.Getenv("HF_HUB_CACHE"), os.Getenv("HUGGINGFACE_HUB_CACHE"), Home()+"/hub")
	dir = ExpandHome(ExpandPath(dir)) // The client too expands a ~ that a variable has brought in.
	if strings.HasPrefix(dir, "~") {
		return "", errcode.New(errcode.Invalid,
			"cannot find the Hugging Face cache %s, since that user has no known home; set HF_HOME to a whole path, or use --to", dir)
	}
	return vfs.Abs(dir)
}

// Home returns the folder in which the calling user's clients keep their cache and token, unless told otherwise.
func Home() string {
	return ExpandPath(cmp.Or(os.Getenv("HF_HOME"), cmp.Or(os.Getenv("XDG_CACHE_HOME"), "~/.cache")+"/huggingface"))
}

func tokenPath() string { return ExpandPath(cmp.Or(os.Getenv("HF_TOKEN_PATH"), Home()+"/token")) }

// NoSymlinks reports whether the user's cache is to have no symbolic links, as on a filesystem that has none.
func NoSymlinks() bool { return isOn("HF_HUB_DISABLE_SYMLINKS") }

func isOn(variable string) bool {
	return slices.Contains([]string{"1", "ON", "YES", "TRUE"}, strings.ToUpper(os.Getenv(variable)))
}

var variableInPath = regexp.MustCompile(`\$(\w+|\{[^}]*\})`)

// ExpandPath is [ExpandHome], and then replaces $NAME and ${NAME}. Unlike os.ExpandEnv, it leaves a variable that is not set.
// Such paths come from /etc/environment, unit files and manifests, where no shell has expanded them.
func ExpandPath(path string) string {
	return variableInPath.ReplaceAllStringFunc(ExpandHome(path), func(spelled string) string {
		if value, set := os.LookupEnv(strings.Trim(spelled, "${}")); set {
			return value
		}
		return spelled
	})
}

// ExpandHome replaces a leading ~ or ~USER, if that user is known.
func ExpandHome(path string) string {
	first, _, _ := strings.Cut(path, "/")
	name, ok := strings.CutPrefix(first, "~")
	if !ok {
		return path
	}
	dir := homeOf(name)
	if dir == "" {
		return path
	}
	return cmp.Or(strings.TrimRight(dir, "/")+path[len(first):], "/")
}

// homeOf takes no name for the calling user. A service often has no HOME.
func homeOf(name string) string {
	if dir := os.Getenv("HOME"); name == "" && dir != "" {
		return dir
	}
	found, err := user.Current()
	if name != "" {
		found, err = user.Lookup(name)
	}
	if err != nil {
		return ""
	}
	return found.HomeDir
}
