package names

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

var (
	target  = source.Target{Repo: "team/policy", Revision: "v1"}
	files   = []source.Entry{{Path: "w", Key: source.Key{Kind: source.SHA256, Size: 1}, Root: manifest.Hash{1}}}
	release = wire.Binding{
		Name: target.Repo, Tag: target.Revision, ID: manifest.FileID(1, manifest.Hash{}, manifest.Hash{1}),
		Sum: source.Listing{Files: files}.Sum(), Sequence: 1, Generation: 2,
	}
)

// onSite runs a test on a site that has published v1.
func onSite(t *testing.T, size int, test func(f *fleet, site []*machine)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", size)
		f.boot(site...)
		f.mustPublish(site[0], "v1")
		test(f, site)
	})
}

// lookUp returns the tag that a revision means on a machine, or nothing if the machine says that it may be behind.
func (f *fleet) lookUp(m *machine, revision string) string {
	f.t.Helper()
	b, doubt, err := m.lookUp(f.t.Context(), source.Target{Repo: target.Repo, Revision: revision})
	switch {
	case len(doubt.unanswered) > 0 || errcode.Is(err, errcode.Unavailable):
		return ""
	case err != nil:
		return "none"
	}
	return b.Tag
}

func (f *fleet) wantLatest(m *machine, want string) {
	f.t.Helper()
	if got := f.lookUp(m, source.DefaultRevision); got != want {
		f.t.Fatalf("the latest tag is %q, not %q, with the warnings %q", got, want, m.warnings())
	}
}

// wantNoVoice checks that a machine neither answers nor binds for its site.
func (f *fleet) wantNoVoice(m *machine) {
	f.t.Helper()
	f.wantLatest(m, "")
	if got := f.lookUp(m, "v2"); got != "" {
		f.t.Fatalf("v2 is %q", got)
	}
	if err := f.publish(m, "rogue"); err == nil || f.lookUp(m, "rogue") != "" || len(m.tagged("rogue")) > 0 {
		f.t.Fatalf("a tag was bound, and the publish ended with %v", err)
	}
}

// wantOneVoice checks that two sides do not both publish, since they could then bind one tag twice.
func (f *fleet) wantOneVoice(a, b *machine) {
	f.t.Helper()
	if f.publish(a, "left") == nil && f.publish(b, "right") == nil {
		f.t.Error("both sides have published")
	}
}

// publishOther is publish for other files than the usual ones. It waits for longer.
func (f *fleet) publishOther(m *machine, tag string) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Minute)
	defer cancel()
	other := slices.Clone(files)
	other[0].Key.Digest[0]++
	other[0].Root[0]++
	id := manifest.FileID(1, other[0].Key.Digest, other[0].Root)
	_, err := m.Publish(ctx, source.Target{Repo: target.Repo, Revision: tag}, id, other, func(string) {})
	return err
}

func (m *machine) tagged(tag string) (bindings []wire.Binding) {
	m.read(func(t *registry.Table) { bindings = t.Tagged(target.Repo, tag) })
	return bindings
}

func (f *fleet) copyDisk(m *machine) string {
	synctest.Wait() // A write that is under way renames a file.
	image := f.t.TempDir()
	if err := os.CopyFS(image, os.DirFS(m.config.Data)); err != nil {
		f.t.Fatal(err)
	}
	return image
}

// backUp copies a machine's data folder.
func (f *fleet) backUp(m *machine) (restore func()) {
	backup := f.copyDisk(m)
	return func() { m.config.Data = backup }
}

// snapshot is backUp for the whole filesystem, whose files keep their inodes.
func (f *fleet) snapshot(m *machine) (restore func()) {
	image := f.copyDisk(m)
	return func() {
		then, now := image+"/names", m.config.Data+"/names"
		if err := errors.Join(os.MkdirAll(then, 0o700), os.RemoveAll(now), os.Rename(then, now)); err != nil {
			f.t.Fatal(err)
		}
	}
}

func addrsOf(machines []*machine) (addrs []wire.Addr) {
	for _, m := range machines {
		addrs = append(addrs, m.config.Self)
	}
	return addrs
}

// missOne has the first of three machines miss v2.
func (f *fleet) missOne(site []*machine) {
	f.move(1, site[0])
	f.agree(site, site[1:]...)
	f.mustPublish(site[2], "v2")
}

// unpublish ends v1, or gives up after a minute.
func (f *fleet) unpublish(m *machine) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	_, err := m.Unpublish(ctx, target, func(string) {})
	return err
}

func (m *machine) warnings() []string {
	_, warnings := m.Status()
	return warnings
}

// keepersOf returns those of some running machines that keep the release as v1.
func keepersOf(machines []*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return m.Service == nil || !m.copies.has(registry.Key(release)) })
}
