package wire

import (
	"cmp"
	"reflect"
	"strconv"
	"strings"
	"sync"
)

// MaxFootprint returns the most memory that the lists of a message with a body of
// the given length may take. One byte of CBOR can stand for a whole empty struct,
// so without this a frame could grow a hundredfold as it is decoded.
func MaxFootprint(length int) int { return min(16*length+4<<10, 2*MaxMessage) }

// The major types of CBOR that have content beyond their head.
const (
	majorBytes = 2
	majorText  = 3
	majorArray = 4
	majorMap   = 5
)

// footprint returns how much memory decoding would allocate for lists. The body
// must be well formed, with definite lengths and no tags.
func footprint(body []byte, into reflect.Type) int {
	s := scanner{rest: body}
	s.item(into)
	return s.bytes
}

type scanner struct {
	rest  []byte
	bytes int
}

func (s *scanner) head() (major byte, argument uint64) {
	major = s.rest[0] >> 5
	argument = uint64(s.rest[0] & 31)
	s.rest = s.rest[1:]
	if argument < 24 {
		return major, argument
	}
	width := 1 << (argument - 24)
	argument = 0
	for _, b := range s.rest[:width] {
		argument = argument<<8 | uint64(b)
	}
	s.rest = s.rest[width:]
	return major, argument
}

// item passes over one item that would be decoded into t, or skipped if t is nil.
// It returns the item's text if it is a string, and else its head's argument.
func (s *scanner) item(t reflect.Type) (text []byte, argument uint64) {
	if t != nil && t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	major, argument := s.head()
	switch major {
	case majorBytes, majorText:
		text = s.rest[:argument]
		s.rest = s.rest[argument:]
		if t != nil && t.Kind() == reflect.Slice && t != reflect.TypeFor[Items]() { // Each item is checked by itself.
			s.bytes += len(text) * int(t.Elem().Size())
		}
	case majorArray:
		var element reflect.Type
		if t != nil && t.Kind() == reflect.Slice {
			element = t.Elem()
			s.bytes += int(argument) * int(element.Size())
		}
		for range argument {
			s.item(element)
		}
	case majorMap:
		for range argument {
			name, number := s.item(nil)
			s.item(fieldType(t, name, number))
		}
	}
	return text, argument
}

type field struct {
	name string
	typ  reflect.Type
}

var fields = sync.OnceValue(func() map[reflect.Type][]field {
	all := map[reflect.Type][]field{}
	var visit func(t reflect.Type)
	visit = func(t reflect.Type) {
		if t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice {
			visit(t.Elem())
		}
		if t.Kind() != reflect.Struct || all[t] != nil {
			return
		}
		for f := range t.Fields() {
			if f.IsExported() {
				name, _, _ := strings.Cut(cmp.Or(f.Tag.Get("cbor"), f.Tag.Get("json")), ",")
				all[t] = append(all[t], field{cmp.Or(name, f.Name), f.Type})
				visit(f.Type)
			}
		}
	}
	for _, m := range frames {
		if m != nil {
			visit(reflect.TypeOf(m))
		}
	}
	for _, kind := range bodies() {
		visit(kind.Type)
	}
	return all
})

// fieldType returns the type of the field that a map key names, or nil.
func fieldType(t reflect.Type, name []byte, number uint64) reflect.Type {
	if name == nil {
		name = strconv.AppendUint(make([]byte, 0, 20), number, 10)
	}
	for _, f := range fields()[t] {
		if f.name == string(name) {
			return f.typ
		}
	}
	return nil
}

// Weight estimates the memory that a message holds on to.
func Weight(m Message) int { return weigh(reflect.ValueOf(m)) }

// weigh returns the size of what a value refers to.
func weigh(v reflect.Value) (bytes int) {
	switch v.Kind() {
	case reflect.String:
		return v.Len()
	case reflect.Pointer:
		if !v.IsNil() {
			return int(v.Type().Elem().Size()) + weigh(v.Elem())
		}
	case reflect.Interface:
		return weigh(v.Elem())
	case reflect.Slice:
		element := v.Type().Elem()
		bytes = v.Len() * int(element.Size())
		if kind := element.Kind(); kind == reflect.Struct || kind == reflect.String || kind == reflect.Slice {
			for i := range v.Len() {
				bytes += weigh(v.Index(i))
			}
		}
	case reflect.Struct:
		if fields()[v.Type()] != nil { // Not into an address or a time.
			for i := range v.NumField() {
				bytes += weigh(v.Field(i))
			}
		}
	default:
	}
	return bytes
}
