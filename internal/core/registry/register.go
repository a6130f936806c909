package registry

import (
	"bytes"
	"cmp"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// register is a record that a later one replaces, unlike a publish. Of two with one key, the higher generation stays, and
// then the greater text. So tables still merge alike in any order, and an old one undoes nothing.
type register struct {
	generation uint64
	text       []byte
}

// setRegister takes in a register's record, and reports whether it replaces the last.
func (t *Table) setRegister(key, generation uint64, text []byte) (changed bool) {
	old := t.registers[key]
	if cmp.Or(cmp.Compare(generation, old.generation), bytes.Compare(text, old.text)) <= 0 {
		return false
	}
	if old.text != nil {
		t.dropText(old.text)
	}
	put(&t.registers, key, register{generation, text})
	return t.addText(text)
}

// addText takes in a record that is passed on exactly as it came, and reports whether that was news.
func (t *Table) addText(text []byte) (changed bool) {
	key := hash(string(text))
	in := &t.buckets[key%wire.NameBuckets]
	if in.texts[key] != nil || len(text) == 0 {
		return false
	}
	put(&in.texts, key, text)
	in.digest ^= key
	return true
}

func (t *Table) dropText(text []byte) {
	key := hash(string(text))
	in := &t.buckets[key%wire.NameBuckets]
	delete(in.texts, key)
	in.digest ^= key
}

// put sets an entry of a map that may be nil.
func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

// EverOrdered reports whether the table has a standing order, even one that has ended.
func (t *Table) EverOrdered() bool { return len(t.orders) > 0 }
