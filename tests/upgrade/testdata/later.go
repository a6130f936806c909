package wire

// The test of a later release adds this file to internal/wire, and renames the package's own Encode.

import (
	"bytes"
	"reflect"
	"strconv"
	"strings"

	"github.com/fxamacker/cbor/v2"
)

const (
	laterField = 60000
	laterFrame = 255
)

// Encode gives every structure of a message one more field, and follows the message with one of a new kind.
func Encode(buf *bytes.Buffer, m Message) error {
	var today bytes.Buffer
	if err := encodeAsToday(&today, m); err != nil {
		return err
	}
	add := func(frame byte, body []byte) {
		header := make([]byte, HeaderLength)
		PutHeader(header, frame, len(body))
		buf.Write(append(header, body...))
	}
	add(today.Bytes()[0], extend(today.Bytes()[HeaderLength:], reflect.TypeOf(m)))
	add(laterFrame, marshal(map[int]string{1: "a new kind"}))
	return nil
}

// extend returns the encoding of a value of some type, with the new field in each structure.
func extend(item cbor.RawMessage, of reflect.Type) cbor.RawMessage {
	const array, dictionary = 4, 5
	for of.Kind() == reflect.Pointer {
		of = of.Elem()
	}
	switch major := item[0] >> 5; {
	case major == array && of.Kind() == reflect.Slice:
		var elements []cbor.RawMessage
		check(decoding.Unmarshal(item, &elements))
		for i := range elements {
			elements[i] = extend(elements[i], of.Elem())
		}
		return marshal(elements)
	case major == dictionary && of.Kind() == reflect.Struct:
		var fields map[any]cbor.RawMessage
		check(decoding.Unmarshal(item, &fields))
		for _, field := range reflect.VisibleFields(of) {
			if key := keyOf(field); fields[key] != nil {
				fields[key] = extend(fields[key], field.Type)
			}
		}
		fields[uint64(laterField)] = marshal([]any{"a new field", 1})
		return marshal(fields)
	}
	return item
}

func keyOf(field reflect.StructField) any {
	for _, tag := range []string{"cbor", "json"} {
		name, _, _ := strings.Cut(field.Tag.Get(tag), ",")
		if number, err := strconv.ParseUint(name, 10, 64); err == nil {
			return number
		} else if name != "" {
			return name
		}
	}
	return field.Name
}

func marshal(value any) []byte {
	text, err := encoding.Marshal(value)
	check(err)
	return text
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
