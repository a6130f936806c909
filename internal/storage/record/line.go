package record

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
)

// checksumLength is the length of what comes before a line's text: eight hexadecimal digits and a space.
const checksumLength = 9

var newline = []byte("\n")

// Entry is one line of a file, as it was read.
type Entry struct {
	// Text has neither the checksum nor the line break. If the line is damaged, Text is whatever is left.
	Text   []byte
	Intact bool
}

// AppendLine adds a text to some lines. The text must contain no line break.
func AppendLine(lines []byte, text string) []byte {
	return append(append(append(lines, checksum([]byte(text))...), text...), '\n')
}

// Line returns plain data as a line of JSON.
func Line(value any) []byte {
	text, _ := json.Marshal(value) // Only plain data is passed.
	return AppendLine(nil, string(text))
}

// ParseEntry reads one line, which is intact only with its line break.
func ParseEntry(line []byte) Entry {
	line, ended := bytes.CutSuffix(line, newline)
	if len(line) <= checksumLength || line[checksumLength-1] != ' ' {
		return Entry{Text: line}
	}
	text := line[checksumLength:]
	return Entry{Text: text, Intact: ended && bytes.HasPrefix(line, checksum(text))}
}

// ParseLine reads what [Line] returned, and reports whether it is intact.
func ParseLine[T any](line []byte) (value T, intact bool) { return Decode[T](ParseEntry(line)) }

// Decode is [ParseLine] for a line that has been read already.
func Decode[T any](e Entry) (value T, intact bool) {
	if !e.Intact || json.Unmarshal(e.Text, &value) != nil {
		return *new(T), false
	}
	return value, true
}

func checksum(text []byte) []byte { return fmt.Appendf(nil, "%08x ", crc32.ChecksumIEEE(text)) }
