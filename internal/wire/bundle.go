package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"
)

// Bundle carries the messages of many sessions between a group's leader and the coordinator.
type Bundle struct {
	Items Items `cbor:"1,keyasint,omitempty"`
	// Taken is how many more bundles with items the sender has received.
	Taken int `cbor:"2,keyasint,omitzero"`
	// Remembers is set, in its first bundle, by a sender that understands a Repeat.
	Remembers bool `cbor:"3,keyasint,omitzero"`
}

// bundleFrame is its frame type, and repeatFrame that of a Repeat.
const bundleFrame, repeatFrame = 25, 200

// Repeat stands for an Answer that differs from an earlier one on its trunk only in Stamp and Age. It exists only as an item.
type Repeat struct {
	// Back is 1 for the latest whole answer with a listing, 2 for the one before, and so on.
	Back  int           `cbor:"1,keyasint"`
	Stamp int64         `cbor:"2,keyasint,omitzero"`
	Age   time.Duration `cbor:"3,keyasint,omitzero"`
}

func (r *Repeat) valid() bool { return r.Back > 0 }

// MaxItems bounds Bundle.Items.
const MaxItems = 512

// Item is the next message of one session. A nil message ends the session.
type Item struct {
	Channel uint64
	Message Message
}

// Items are encoded one after another, each as a uvarint and a frame. An empty data frame stands for a nil message.
type Items []Item

var errItems = errors.New("malformed items")

// MarshalBinary implements encoding.BinaryMarshaler.
func (items Items) MarshalBinary() ([]byte, error) {
	var out bytes.Buffer
	for _, item := range items {
		out.Write(binary.AppendUvarint(out.AvailableBuffer(), item.Channel))
		if err := encodeItem(&out, item.Message); err != nil {
			return nil, err
		}
	}
	return out.Bytes(), nil
}

func encodeItem(out *bytes.Buffer, m Message) error {
	var header [HeaderLength]byte
	switch m.(type) {
	case nil:
		out.Write(header[:])
		return nil
	case *Repeat:
		body, err := encoding.Marshal(m)
		PutHeader(header[:], repeatFrame, len(body))
		out.Write(header[:])
		out.Write(body)
		return err
	default:
		return Encode(out, m)
	}
}

func decodeItem(frame byte, body []byte) (Message, error) {
	if frame != repeatFrame {
		return Decode(frame, body)
	}
	repeat := new(Repeat)
	return repeat, decodeInto(repeat, body)
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler. It skips the kinds of message that this release does not know. If it skips
// all, the items are empty but not nil, since the sender still waits for the bundle to be acknowledged.
func (items *Items) UnmarshalBinary(data []byte) error {
	if len(data) > 0 {
		*items = Items{}
	}
	for len(data) > 0 {
		channel, n := binary.Uvarint(data)
		if n <= 0 || len(data) < n+HeaderLength || len(*items) == MaxItems {
			return errItems
		}
		frame, length, err := ParseHeader(data[n:])
		if data = data[n+HeaderLength:]; err != nil || length > len(data) || frame == bundleFrame {
			return errors.Join(errItems, err)
		}
		m, err := decodeItem(frame, data[:length])
		if err != nil {
			return err
		}
		if data = data[length:]; m != nil || frame == DataFrame {
			*items = append(*items, Item{Channel: channel, Message: m})
		}
	}
	return nil
}
