package local

import (
	"context"
	"errors"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
)

// minWeightsSize is the size below which a copy costs too little to be worth avoiding.
const minWeightsSize = 1 << 20

// textExtensions are those of configuration, tokenizers, code and documents. The list includes
// SentencePiece's binary .model, which is saved again whenever a tokenizer is.
var textExtensions = []string{
	".json", ".jsonl", ".yaml", ".yml", ".toml", ".ini", ".cfg", ".conf", ".xml", ".jinja", ".j2",
	".txt", ".model", ".spm", ".tiktoken", ".vocab", ".bpe", ".codes", ".csv", ".tsv",
	".py", ".ipynb", ".sh", ".js", ".ts", ".c", ".cc", ".cpp", ".h", ".cu", ".md", ".rst", ".html",
}

// IsWeights reports whether a file may be delivered as a read-only hard link. People edit text files and
// small files, so those always get an inode of their own.
func IsWeights(e source.Entry) bool {
	return e.Key.Size >= minWeightsSize && !slices.Contains(textExtensions, strings.ToLower(path.Ext(e.Path)))
}

// offerLink makes the caller a hard link to a sealed file if the node allows it, and otherwise says why not.
func (x *exchange) offerLink(ctx context.Context, s *Sealed, file *os.File, links *handoff, private bool) {
	uid, err := x.user()
	if err == nil {
		err = x.node.Share(s.Entry.Key, file, s.Version, storage.Recipient{UID: uid, Private: private}, func() error {
			dated, err := file.Stat() // before the caller can reach it
			if err == nil {
				s.Modified = dated.ModTime()
				s.Handoff, err = links.link(s.Entry.Key, file)
			}
			return err
		})
	}
	if errors.Is(err, storage.ErrTaken) || errors.Is(err, storage.ErrShared) {
		links.awaitOthers(ctx, s.Entry.Key)
	}
	if err != nil {
		s.NoHandoff, s.Taken = err.Error(), errors.Is(err, storage.ErrTaken)
	}
}
