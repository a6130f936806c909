package record

import "encoding/json"

// Line returns plain data in the form of a record, for a log that has one on each line.
func Line(value any) []byte {
	text, _ := json.Marshal(value) // Only plain data is passed.
	return seal(text)
}

// ParseLine reads what [Line] returned, and reports whether it is intact.
func ParseLine[T any](line []byte) (value T, intact bool) {
	text, intact := open(line)
	if !intact || json.Unmarshal(text, &value) != nil {
		return *new(T), false
	}
	return value, true
}
