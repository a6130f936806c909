package names_test

import (
	"fmt"
	"hash/fnv"
	"iter"
	"slices"
	"strings"
)

// table is a small table of tags. A record is "TAG CONTENT NONCE" for a publish, and the same after "-" for its end.
type table struct {
	records []string
	has     map[string]bool
	byTag   map[string][]string
	digest  uint64
}

func newTable() *table { return &table{has: map[string]bool{}, byTag: map[string][]string{}} }

func (t *table) Merge(record []byte) bool {
	text := string(record)
	if t.has[text] {
		return false
	}
	t.has[text], t.records = true, append(t.records, text)
	tag, _, _ := strings.Cut(text, " ")
	t.byTag[tag] = append(t.byTag[tag], text)
	h := fnv.New64a()
	h.Write(record)
	t.digest += h.Sum64() * (h.Sum64() | 1)
	return true
}

func (t *table) Records() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, text := range t.records {
			if !yield([]byte(text)) {
				return
			}
		}
	}
}

func (t *table) Digest() uint64 { return t.digest }

// Decide takes records on lines. It refuses a publish of a tag that has had other content.
func (t *table) Decide(command []byte) (records [][]byte, answer []byte) {
	for line := range strings.SplitSeq(string(command), "\n") {
		fields := strings.Fields(line)
		if bound, _ := t.resolve(fields[0]); line[0] != '-' && bound != "" && bound != fields[1] {
			return nil, []byte("refused")
		}
		records = append(records, []byte(line))
	}
	return records, nil
}

// resolve returns the contents to which a tag has been bound, and its publishes that have not ended.
func (t *table) resolve(tag string) (bound string, live []string) {
	var contents []string
	for _, text := range t.byTag[tag] {
		contents = append(contents, strings.Fields(text)[1])
		if !t.has["-"+text] {
			live = append(live, text)
		}
	}
	slices.Sort(contents)
	return strings.Join(slices.Compact(contents), "+"), live
}

func (d *daemon) publish(tag, content string, then func(ok bool)) {
	d.do(func() {
		id := d.Propose(tag, fmt.Appendf(nil, "%s %s %d", tag, content, d.machine.random.Uint32()))
		d.answers[id] = func(answer []byte) { then(len(answer) == 0) }
	})
}

func (d *daemon) resolve(tag string, then func(bound string, live bool)) {
	d.do(func() {
		d.answers[d.Read()] = func([]byte) {
			bound, live := d.table.resolve(tag)
			then(bound, len(live) > 0)
		}
	})
}

// unpublish ends the publishes that it sees.
func (d *daemon) unpublish(tag string, then func()) {
	d.resolve(tag, func(string, bool) {
		if _, live := d.table.resolve(tag); len(live) > 0 {
			d.answers[d.Propose(tag, []byte("-"+strings.Join(live, "\n-")))] = func([]byte) { then() }
		} else {
			then()
		}
	})
}
