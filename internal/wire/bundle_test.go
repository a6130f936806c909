package wire_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestABundlesItemsAreChecked(t *testing.T) {
	for name, c := range map[string]struct {
		items wire.Items
		want  error
	}{
		"a message and an end": {wire.Items{{Channel: 300, Message: &wire.Report{Term: 3}}, {Channel: 300}}, nil},
		"a bundle in a bundle": {wire.Items{{Message: &wire.Bundle{}}}, wire.ErrGarbled},
		"an invalid message":   {wire.Items{{Message: &wire.Heartbeat{}}}, wire.ErrGarbled},
		"a repeat":             {wire.Items{{Channel: 1, Message: &wire.Repeat{Back: 2, Stamp: 3, Age: -4}}}, nil},
		"a repeat of nothing":  {wire.Items{{Message: &wire.Repeat{}}}, wire.ErrGarbled},
		"too many":             {slices.Repeat(wire.Items{{}}, wire.MaxItems+1), wire.ErrGarbled},
	} {
		var frame bytes.Buffer
		sent := &wire.Bundle{Items: c.items}
		if err := wire.Encode(&frame, sent); err != nil {
			t.Fatal(err)
		}
		got, err := wire.Decode(frame.Bytes()[0], frame.Bytes()[wire.HeaderLength:])
		if !errors.Is(err, c.want) || err == nil && !reflect.DeepEqual(got, sent) {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
	}
}

func TestItemsThatAreCutShortAreRefused(t *testing.T) {
	whole, err := wire.Items{{Channel: 300, Message: &wire.Report{Term: 3}}}.MarshalBinary()
	if err != nil {
		t.Fatal(err)
	}
	for length := 1; length < len(whole); length++ {
		if new(wire.Items).UnmarshalBinary(whole[:length]) == nil {
			t.Errorf("%d of %d bytes are accepted", length, len(whole))
		}
	}
}
