package pull

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
)

// maxIdleFolders is how many folders stay open unused. Files come roughly in the order of their paths.
const maxIdleFolders = 16

// openFolders opens a folder once for all the files in it. For a small file, the walk to its folder costs more than all the
// rest. It is safe for concurrent use.
type openFolders struct {
	way way

	mu     sync.Mutex
	byName map[folderName]*openFolder
	idle   []*openFolder // the latest last
}

type folderName struct{ dir, rel string }

type openFolder struct {
	name  folderName
	get   func() (parent, error)
	users int
}

func newOpenFolders(w way) *openFolders {
	return &openFolders{way: w, byName: map[folderName]*openFolder{}}
}

// use calls do with rel under dir.
func (o *openFolders) use(dir, rel string, do func(parent) error) error {
	shared := o.take(folderName{dir, rel})
	folder, err := shared.get()
	defer o.giveBack(shared, err == nil)
	if err != nil {
		return err
	}
	return do(folder)
}

func (o *openFolders) take(name folderName) *openFolder {
	o.mu.Lock()
	defer o.mu.Unlock()
	if i := slices.Index(o.idle, o.byName[name]); i >= 0 && o.idle[i].hasMoved() {
		o.closeIdle(i)
	} else if i >= 0 {
		o.idle = slices.Delete(o.idle, i, i+1)
	}
	if o.byName[name] == nil {
		o.byName[name] = &openFolder{name: name, get: sync.OnceValues(func() (parent, error) { return o.open(name) })}
	}
	o.byName[name].users++
	return o.byName[name]
}

func (o *openFolders) open(name folderName) (folder parent, err error) {
	if name.rel == path.Dir(name.rel) {
		return o.way.walk(name.dir, name.rel)
	}
	err = o.use(name.dir, path.Dir(name.rel), func(above parent) (err error) {
		folder, err = o.way.step(above, path.Base(name.rel))
		return err
	})
	return folder, err
}

// hasMoved reports whether the path of a folder that is open leads somewhere else by now.
func (f *openFolder) hasMoved() bool {
	folder, _ := f.get()
	now, err := os.Stat(filepath.Join(f.name.dir, f.name.rel))
	return err != nil || !os.SameFile(now, folder.info)
}

func (o *openFolders) giveBack(f *openFolder, opened bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if f.users--; !opened && o.byName[f.name] == f {
		delete(o.byName, f.name)
	} else if opened && f.users == 0 {
		o.idle = append(o.idle, f)
	}
	if len(o.idle) > maxIdleFolders {
		o.closeIdle(0)
	}
}

// closeIdle closes the folder at an index of idle. The caller holds mu.
func (o *openFolders) closeIdle(i int) {
	folder, _ := o.idle[i].get()
	folder.close()
	delete(o.byName, o.idle[i].name)
	o.idle = slices.Delete(o.idle, i, i+1)
}

// close closes the folders that are not in use. They are opened again if need be.
func (o *openFolders) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.idle) > 0 {
		o.closeIdle(0)
	}
}
