package transport

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestMessagesOfAnyLengthPrecedeTheirData(t *testing.T) {
	const fits = headroom - wire.HeaderLength
	for _, length := range []int{0, 1, fits, fits + 1, 3 * headroom} {
		messages, data := bytes.Repeat([]byte{'m'}, length), []byte("data")
		var sent bytes.Buffer
		l, frames := link{transport: new(Transport)}, append(make([]byte, headroom), data...)
		err := l.writeData(&stream{ReadWriter: &sent}, bytes.NewBuffer(messages), wire.DataFrame, frames)
		if want := slices.Concat(messages, []byte{wire.DataFrame, 0, 0, 0, 4}, data); err != nil || !bytes.Equal(sent.Bytes(), want) {
			t.Errorf("after %d bytes of messages: sent %d bytes, or wrong ones, with error %v", length, sent.Len(), err)
		}
	}
}
