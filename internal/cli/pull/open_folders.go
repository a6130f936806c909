package pull

import "sync"

// openFolders lets the goroutines that work in one folder at the same time open it only once. For a small file, the walk to
// its folder costs more than all the rest. It is safe for concurrent use.
type openFolders struct {
	// open is descend or openExisting.
	open func(dir, rel string) (parent, error)

	mu    sync.Mutex
	inUse map[folderName]*openFolder
}

type folderName struct{ dir, rel string }

type openFolder struct {
	get   func() (parent, error)
	users int
}

func newOpenFolders(open func(dir, rel string) (parent, error)) *openFolders {
	return &openFolders{open: open, inUse: map[folderName]*openFolder{}}
}

// use calls do with rel under dir.
func (o *openFolders) use(dir, rel string, do func(parent) error) error {
	name := folderName{dir, rel}
	o.mu.Lock()
	shared := o.inUse[name]
	if shared == nil {
		shared = &openFolder{get: sync.OnceValues(func() (parent, error) { return o.open(dir, rel) })}
		o.inUse[name] = shared
	}
	shared.users++
	o.mu.Unlock()

	folder, err := shared.get()
	defer func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		if shared.users--; o.inUse[name] == shared && (shared.users == 0 || err != nil) {
			delete(o.inUse, name)
		}
		if shared.users == 0 && err == nil {
			folder.close()
		}
	}()
	if err != nil {
		return err
	}
	return do(folder)
}
