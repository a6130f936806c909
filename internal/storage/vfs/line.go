package vfs

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
)

// EncodeLine returns plain data as a line of JSON behind its checksum, so that damage cannot pass for other data.
func EncodeLine(value any) []byte {
	text, _ := json.Marshal(value) // Only plain data is passed.
	return fmt.Appendf(nil, "%08x %s\n", crc32.ChecksumIEEE(text), text)
}

// DecodeLine reads what [EncodeLine] wrote, and reports whether it was intact.
func DecodeLine[T any](line []byte) (value T, ok bool) {
	check, text, _ := bytes.Cut(bytes.TrimSpace(line), []byte(" "))
	if string(check) != fmt.Sprintf("%08x", crc32.ChecksumIEEE(text)) || json.Unmarshal(text, &value) != nil {
		return *new(T), false
	}
	return value, true
}
