package registry

import (
	"cmp"
	"encoding/json"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// record is one member of the table, as the voters and every disk have it. It sets one field.
//
// A new fact is a new kind of record, and never a new field of an old one, since an earlier release would drop that. It
// keeps and passes on the records that it does not know.
type record struct {
	Publish   *wire.Binding `json:"publish,omitempty"`
	Order     *Order        `json:"order,omitempty"`
	Head      *Head         `json:"head,omitempty"`
	Lapse     *Lapse        `json:"lapse,omitempty"`
	Home      *Home         `json:"home,omitempty"`
	Retired   *PublishID    `json:"retired,omitempty"`
	Withdrawn *PublishID    `json:"withdrawn,omitempty"`
	Freed     *PublishID    `json:"freed,omitempty"`
	Move      *Move         `json:"move,omitempty"`
	Unheard   *Absence      `json:"unheard,omitempty"`
	Heard     *Absence      `json:"heard,omitempty"`
	Holes     []uint64      `json:"holes,omitempty"`
}

// Change is a command for the voters' leader. It sets one field. Deciding it twice, or late, undoes nothing.
type Change struct {
	// Bind is a proposal, for [Table.Bind].
	Bind *wire.Binding `json:"bind,omitempty"`
	// Commit has publishes that need no decision, only the voters' disks: those that another site has bound, and tombstones.
	Commit []wire.Binding `json:"commit,omitempty"`
	// Withdraws is set if Commit has the tombstones of a tag that was unpublished by name, and Retires if they only make way for later tags.
	Withdraws bool `json:"withdraws,omitempty"`
	Retires   bool `json:"retires,omitempty"`
	// Order is a standing order or its end. It is refused only if there are too many.
	Order *Order `json:"order,omitempty"`
	// Lapse is a proposal whose attempt must not be bound from now on.
	Lapse *wire.Binding `json:"lapse,omitempty"`
	// Free is an abandoned publish, which must give up its tag unless it has been confirmed.
	Free *wire.Binding `json:"free,omitempty"`
	// Move is a move of an alias that is to be decided, and Moved one that another site has decided.
	Move  *Move `json:"move,omitempty"`
	Moved *Move `json:"moved,omitempty"`
}

// Verdict is the answer to a Change.
type Verdict struct {
	// Bound is still a proposal if that attempt has lapsed.
	Bound   wire.Binding   `json:"bound,omitzero"`
	Problem *errcode.Error `json:"problem,omitempty"`
}

func encode(value any) []byte {
	text, _ := json.Marshal(value) // It is plain data.
	return text
}

// Encode returns the change as a command for [Table.Decide].
func (c Change) Encode() []byte { return encode(c) }

// ReadChange undoes Encode.
func ReadChange(command []byte) (c Change, _ error) {
	if err := json.Unmarshal(command, &c); err != nil {
		return c, errcode.New(errcode.Invalid, "a change of names cannot be read: %w", err)
	}
	return c, nil
}

// Subject is the same for changes that must be decided one after the other.
func (c Change) Subject() string {
	switch {
	case c.Bind != nil:
		return strings.ToLower(c.Bind.Name)
	case c.Lapse != nil:
		return strings.ToLower(c.Lapse.Name)
	case c.Free != nil:
		return strings.ToLower(c.Free.Name)
	case len(c.Commit) > 0:
		return strings.ToLower(c.Commit[0].Name)
	case c.Move != nil, c.Moved != nil:
		return cmp.Or(c.Move, c.Moved).Name
	case c.Order != nil:
		return "(orders)" // They share one limit.
	}
	return ""
}

// IsEmpty reports whether a change has nothing left to decide.
func (c Change) IsEmpty() bool { return c.Subject() == "" }

// Commits returns the changes that commit some publishes of one name.
func Commits(publishes []wire.Binding) (changes []Change) {
	const most = 16
	for some := range slices.Chunk(publishes, most) {
		changes = append(changes, Change{Commit: some})
	}
	return changes
}

// ReadVerdict returns the binding or the error in an answer of [Table.Decide].
func ReadVerdict(answer []byte) (wire.Binding, error) {
	var v Verdict
	if err := json.Unmarshal(answer, &v); err != nil {
		return v.Bound, errcode.New(errcode.Corrupt, "the voters' answer cannot be read: %w", err)
	}
	if v.Problem != nil {
		return v.Bound, v.Problem
	}
	return v.Bound, nil
}

// Records returns the records of some publishes.
func Records(publishes ...wire.Binding) (records [][]byte) {
	for _, b := range publishes {
		b.Share = 0
		records = append(records, encode(record{Publish: &b}))
	}
	return records
}

// Decide returns the records that carry out a command, and the verdict for its sender. It does not change the table.
func (t *Table) Decide(command []byte, now time.Time) (records [][]byte, answer []byte) {
	var c Change
	switch err := json.Unmarshal(command, &c); {
	case err == nil && c.Bind != nil && c.Bind.Valid():
		records, verdict := t.decideBind(*c.Bind, now)
		return records, encode(verdict)
	case err == nil && c.Lapse != nil:
		return t.decideLapse(*c.Lapse), encode(Verdict{})
	case err == nil && c.Free != nil:
		return [][]byte{encode(record{Freed: new(IDOf(*c.Free))})}, encode(Verdict{})
	case err == nil && len(c.Commit) > 0:
		c = t.Sparing(c, nil)
		return append(c.reasons(), Records(c.Commit...)...), encode(Verdict{})
	case err == nil && c.Move != nil && c.Move.valid():
		records, verdict := t.decideMove(*c.Move)
		return records, encode(verdict)
	case err == nil && c.Moved != nil && c.Moved.valid():
		return c.Moved.records(), encode(Verdict{})
	case err == nil && c.Order != nil && c.Order.Check() == nil:
		if problem := t.checkRoomFor(*c.Order); problem != nil {
			return nil, encode(Verdict{Problem: errcode.From(problem)})
		}
		return [][]byte{encode(record{Order: c.Order})}, encode(Verdict{})
	}
	return nil, encode(Verdict{Problem: errcode.New(errcode.Invalid, "the voters' leader does not know this change; upgrade the voters")})
}

// MergeRecord takes in a record, and reports whether that was news.
func (t *Table) MergeRecord(text []byte) (changed bool) {
	var r record
	switch err := json.Unmarshal(text, &r); {
	case err == nil && r.Publish != nil && r.Publish.Valid() && r.Publish.Sequence > 0:
		_, changed = t.Merge(*r.Publish)
	case err == nil && r.Order != nil && r.Order.Check() == nil:
		if changed = t.setRegister(r.Order.Key(), r.Order.Generation, text); changed {
			put(&t.orders, r.Order.Key(), *r.Order)
		}
	case err == nil && r.Head != nil:
		if changed = t.setRegister(r.Head.key(), r.Head.Generation, text); changed {
			heads := t.heads[r.Head.Order]
			put(&heads, r.Head.key(), *r.Head)
			put(&t.heads, r.Head.Order, heads)
		}
	case err == nil && r.Lapse != nil:
		if changed = t.addText(text); changed {
			put(&t.lapses, r.Lapse.PublishID, append(t.lapses[r.Lapse.PublishID], r.Lapse.Attempt))
		}
	case err == nil && r.Retired != nil:
		changed = t.addText(text)
		put(&t.retired, *r.Retired, true)
	case err == nil && r.Withdrawn != nil:
		changed = t.addText(text)
		put(&t.withdrawn, *r.Withdrawn, true)
	case err == nil && r.Freed != nil:
		changed = t.addText(text)
		put(&t.freed, *r.Freed, true)
	case err == nil && r.Move != nil && r.Move.valid():
		if changed = t.addText(text); changed {
			t.addMove(*r.Move)
		}
	case err == nil && (r.Unheard != nil || r.Heard != nil):
		changed = t.addText(text)
		t.mergeAbsence(*cmp.Or(r.Heard, r.Unheard), r.Heard != nil)
	case err == nil && r.Holes != nil:
		changed = t.addText(text)
		for _, content := range r.Holes {
			put(&t.holes, content, true)
		}
	case err == nil && r.Home != nil:
		if changed = t.addText(text); changed {
			put(&t.homes, r.Home.Key, append(t.homes[r.Home.Key], *r.Home))
		}
	default:
		changed = t.addText(text)
	}
	return changed
}

// Records yields the records from which MergeRecord would rebuild the table.
func (t *Table) Records() iter.Seq[[]byte] {
	return slices.Values(t.Differing(new(Table).Buckets(), math.MaxInt))
}

// Differing returns the records in the parts that differ from those of another table, given its Buckets. It stops after the
// part with which it reaches limit.
func (t *Table) Differing(theirs []uint64, limit int) (records [][]byte) {
	for i, digest := range theirs {
		if in := &t.buckets[i]; digest != in.digest && len(records) < limit {
			for _, publishes := range in.publishes {
				records = append(records, Records(publishes...)...)
			}
			records = slices.AppendSeq(records, maps.Values(in.texts))
		}
	}
	return records
}
