package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
)

// Bundle carries the messages of many sessions between a group's leader and the coordinator.
type Bundle struct {
	Items Items `cbor:"1,keyasint,omitempty"`
	// Taken is how many more bundles with items the sender has received.
	Taken int `cbor:"2,keyasint,omitzero"`
}

// bundleFrame is its frame type.
const bundleFrame = 25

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
		if item.Message == nil {
			out.Write(make([]byte, HeaderLength))
		} else if err := Encode(&out, item.Message); err != nil {
			return nil, err
		}
	}
	return out.Bytes(), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler. It skips the kinds of message that this release does not know.
func (items *Items) UnmarshalBinary(data []byte) error {
	for len(data) > 0 {
		channel, n := binary.Uvarint(data)
		if n <= 0 || len(data) < n+HeaderLength || len(*items) == MaxItems {
			return errItems
		}
		frame, length, err := ParseHeader(data[n:])
		if data = data[n+HeaderLength:]; err != nil || length > len(data) || frame == bundleFrame {
			return errors.Join(errItems, err)
		}
		m, err := Decode(frame, data[:length])
		if err != nil {
			return err
		}
		if data = data[length:]; m != nil || frame == DataFrame {
			*items = append(*items, Item{Channel: channel, Message: m})
		}
	}
	return nil
}
