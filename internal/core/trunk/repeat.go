package trunk

import (
	"reflect"
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// When a crowd asks one question, its answers differ only in their stamps and ages. So a listing crosses a trunk once, and the
// later answers refer to it. The coordinator then neither encodes it for each member, nor fills its own link with copies.
//
// Invariant: both ends keep the last few whole answers that have a listing, in the order of sending, whatever has become of
// their channels. So a place in that list means the same at both.

// remembered is how many that is. It is part of the protocol. A long listing travels in a parcel, so each is small.
const remembered = 8

// answers are those, the latest first, without their stamps and ages.
type answers []*wire.Answer

func undated(answer *wire.Answer) *wire.Answer {
	plain := *answer
	plain.Stamp, plain.Age = 0, 0
	return &plain
}

func (a *answers) add(answer *wire.Answer) {
	*a = slices.Insert((*a)[:min(len(*a), remembered-1)], 0, undated(answer))
}

// shorten returns what to send for a message.
func (t *Trunk) shorten(m wire.Message) wire.Message {
	answer, ok := m.(*wire.Answer)
	if !ok || answer.Listing == nil {
		return m
	}
	plain := undated(answer)
	same := func(earlier *wire.Answer) bool {
		return earlier.Listing == plain.Listing && reflect.DeepEqual(earlier, plain)
	}
	if place := slices.IndexFunc(t.told, same); place >= 0 && t.mayRepeat {
		return &wire.Repeat{Back: place + 1, Stamp: answer.Stamp, Age: answer.Age}
	}
	t.told.add(answer)
	return m
}

// restore undoes shorten. A repeat that refers to nothing ends the trunk.
func (t *Trunk) restore(items wire.Items) {
	for i, item := range items {
		switch m := item.Message.(type) {
		case *wire.Answer:
			if m.Listing != nil {
				t.heard.add(m)
			}
		case *wire.Repeat:
			if m.Back > len(t.heard) {
				items[i].Message = nil
				t.link.Close()
				continue
			}
			whole := *t.heard[m.Back-1]
			whole.Stamp, whole.Age = m.Stamp, m.Age
			items[i].Message = &whole
		}
	}
}
