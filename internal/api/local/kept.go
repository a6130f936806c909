package local

import (
	"slices"
	"sync"

	"github.com/kettle-swarm/kettle/internal/source"
)

// keptLists are the lists of files that one user's pulls rest on. A caller decides how long its pull lasts, so they have
// a limit. Equal lists are kept once, since the workers of a job often pull parts of one large dataset. It is safe for
// concurrent use.
type keptLists struct {
	limit int64

	mu    sync.Mutex // guards what follows
	lists []*keptList
	bytes int64
}

type keptList struct {
	files []source.Entry
	pulls int
}

// keep returns the listing's files, or an equal list to use in their place. Unless it fails, release must be called. A
// user's only list may have any size.
func (k *keptLists) keep(l source.Listing) (files []source.Entry, release func(), _ error) {
	bytes := l.FilesBytes()
	k.mu.Lock()
	defer k.mu.Unlock()
	i := slices.IndexFunc(k.lists, func(list *keptList) bool { return slices.Equal(list.files, l.Files) })
	if i < 0 {
		if len(k.lists) > 0 && bytes > k.limit-k.bytes {
			return nil, nil, overShare("pulls of large repositories")
		}
		i, k.lists, k.bytes = len(k.lists), append(k.lists, &keptList{files: l.Files}), k.bytes+bytes
	}
	list := k.lists[i]
	list.pulls++
	return list.files, func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		if list.pulls--; list.pulls == 0 {
			k.lists = slices.DeleteFunc(k.lists, func(other *keptList) bool { return other == list })
			k.bytes -= bytes
		}
	}, nil
}
