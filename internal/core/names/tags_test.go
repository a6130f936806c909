package names_test

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// table is the daemon's table of published names, with a clock that stands still.
type table struct{ registry.Table }

func (t *table) Merge(record []byte) bool { return t.MergeRecord(record) }

func (t *table) Records() iter.Seq[[]byte] {
	return slices.Values(slices.SortedFunc(t.Table.Records(), bytes.Compare))
}

func (t *table) Decide(command []byte) (records [][]byte, answer []byte) {
	return t.Table.Decide(command, time.UnixMilli(0))
}

// binding is the state of one tag. After a conflict it has several contents.
type binding struct {
	content string
	live    bool
}

// nameOf spreads tags over a few names, which are the subjects of their commands.
func nameOf(tag string) string { return fmt.Sprint("team/model", tag[len(tag)-1]%4) }

func proposal(tag, content string) wire.Binding {
	var id manifest.Hash
	copy(id[:], content)
	return wire.Binding{Name: nameOf(tag), Tag: tag, ID: id, Sum: id}
}

func (t *table) binding(tag string) (state binding) {
	for _, b := range t.Tagged(nameOf(tag), tag) {
		state = binding{state.content + string(bytes.TrimRight(b.ID[:], "\x00")), state.live || b.Live()}
	}
	return state
}

func (d *daemon) publish(tag, content string, then func(ok bool)) {
	b := d.table.Propose(proposal(tag, content))
	b.Nonce = d.machine.random.Uint32()
	d.do(func() {
		d.answers[d.Propose(b.Name, registry.Change{Bind: &b}.Encode())] = func(answer []byte) {
			_, err := registry.ReadVerdict(answer)
			then(err == nil)
		}
	})
}

func (d *daemon) resolve(tag string, then func(binding)) {
	d.do(func() { d.answers[d.Read()] = func([]byte) { then(d.table.binding(tag)) } })
}

func (d *daemon) unpublish(tag string, then func()) {
	d.resolve(tag, func(binding) {
		if _, ended := d.table.End(d.table.Publishes(nameOf(tag), tag)); len(ended) > 0 {
			d.answers[d.Propose(nameOf(tag), registry.Change{Commit: ended}.Encode())] = func([]byte) { then() }
		} else {
			then()
		}
	})
}
