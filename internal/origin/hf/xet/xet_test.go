package xet

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/kettle-swarm/kettle/internal/codec/xorb"
)

// cut returns the chunks of one xorb of noise.
func cut(uploader xorb.Uploader) (chunks [][]byte) {
	data := make([]byte, 3<<20)
	rand.NewChaCha8([32]byte{}).Read(data)
	for len(data) > 0 {
		n := uploader.Cut(data)
		chunks = append(chunks, data[:n])
		data = data[n:]
	}
	return chunks
}

// assemble returns a file that is made of runs of one xorb's chunks, and its terms.
func assemble(chunks [][]byte, runs ...Chunks) (file []byte, terms []Term) {
	for _, run := range runs {
		data := bytes.Join(chunks[run.Start:run.End], nil)
		terms = append(terms, Term{Xorb: "x", Chunks: run, Offset: int64(len(file)), Length: int64(len(data))})
		file = append(file, data...)
	}
	return file, terms
}

func baseOf(chunks [][]byte, runs ...Chunks) *Base {
	file, terms := assemble(chunks, runs...)
	return &Base{Index: NewIndex(terms), Content: bytes.NewReader(file)}
}

func copied(steps []Step) int64 {
	return total(slices.DeleteFunc(slices.Clone(steps), func(s Step) bool { return s.Base == nil }))
}

func TestPlansGiveTheRange(t *testing.T) {
	chunks := cut(xorb.Rust)
	runs := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Chunks {
		start := rapid.IntRange(0, 15).Draw(t, "start")
		return Chunks{start, rapid.IntRange(start+1, 16).Draw(t, "end")}
	}), 1, 4)
	rapid.Check(t, func(t *rapid.T) {
		file, terms := assemble(chunks, runs.Draw(t, "file")...)
		bases := []*Base{baseOf(chunks, runs.Draw(t, "one")...), baseOf(chunks, runs.Draw(t, "other")...)}
		from := rapid.Int64Range(0, int64(len(file))-1).Draw(t, "from")
		to := rapid.Int64Range(from+1, int64(len(file))).Draw(t, "to")
		at := from
		for _, s := range Plan(terms, from, to-from, bases) {
			if s.Offset != at || s.Length <= 0 {
				t.Fatalf("step %+v follows offset %d", s, at)
			}
			at += s.Length
			if s.Base != nil {
				got, _ := io.ReadAll(io.NewSectionReader(s.Base, s.BaseOffset, s.Length))
				if !bytes.Equal(got, file[s.Offset:at]) {
					t.Fatalf("step %+v copies other bytes", s)
				}
			}
		}
		if at != to {
			t.Fatalf("the steps end at %d", at)
		}
	})
}

func TestBothEndsOfATermAreCopied(t *testing.T) {
	if len(cut(xorb.Rust)) == len(cut(xorb.JavaScript)) {
		t.Fatal("the uploaders must differ on this content")
	}
	for _, uploader := range []xorb.Uploader{xorb.Rust, xorb.JavaScript} {
		chunks := cut(uploader)
		file, terms := assemble(chunks, Chunks{3, 40})
		steps := Plan(terms, 0, int64(len(file)), []*Base{baseOf(chunks, Chunks{21, 44}, Chunks{0, 20})})
		if got, want := copied(steps), int64(len(file)-len(chunks[20])); got != want {
			t.Errorf("uploader %d: %d bytes are copied, want %d", uploader, got, want)
		}
	}
}

func TestTermsThatContradictTheBaseAreNotCopied(t *testing.T) {
	chunks := cut(xorb.Rust)
	for name, spoil := range map[string]func(held, wanted *Term){
		"another number of chunks": func(held, _ *Term) { held.Chunks.End += 10 },
		"another length":           func(_, wanted *Term) { wanted.Length-- },
	} {
		content, held := assemble(chunks, Chunks{0, 20})
		_, wanted := assemble(chunks, Chunks{5, 10})
		spoil(&held[0], &wanted[0])
		base := &Base{Index: NewIndex(held), Content: bytes.NewReader(content)}
		if n := copied(Plan(wanted, 0, wanted[0].Length, []*Base{base})); n > 0 {
			t.Errorf("%s: %d bytes are copied", name, n)
		}
	}
}

// answer describes bytes 2 to 8 of "abcdefghi", which are the last two chunks of download.
const (
	answer = `{"offset_into_first_range": 2, "terms": [{"hash": "x", "unpacked_length": 9, "range": {"start": 1, "end": 3}}],
		"xorbs": {"x": [{"url": "u", "ranges": [{"chunks": {"start": 0, "end": 3}, "bytes": {"start": 0, "end": 33}}]}]}}`
	download = "\x00\x01\x00\x00\x00\x01\x00\x00-" + "\x00\x04\x00\x00\x00\x04\x00\x00abcd" +
		"\x00\x05\x00\x00\x00\x05\x00\x00efghi"
)

func read(answer, download string) ([]byte, error) {
	terms, err := Parse(strings.NewReader(answer), 2, 6, 9)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(Decode(strings.NewReader(download), Step{Offset: 2, Length: 6, Term: &terms[0]}))
}

func TestAnswers(t *testing.T) {
	if got, err := read(answer, download); string(got) != "cdefgh" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
	for _, change := range [][2]string{
		{`range": 2`, `range": 3`},
		{`range": 2`, `range": -1`},
		{`length": 9`, `length": 10`},
		{`length": 9`, `length": 8`},
		{`length": 9`, `length": 7`},
		{`"start": 1, "end": 3`, `"start": 1, "end": 2`},
		{`"start": 1, "end": 3`, `"start": 3, "end": 1`},
		{`{"offset`, `<html>`},
	} {
		if got, err := read(strings.Replace(answer, change[0], change[1], 1), download); err == nil {
			t.Errorf("with %s: got %q", change[1], got)
		}
	}
	if got, err := read(answer, download[:21]); err == nil {
		t.Errorf("without the last chunk: got %q", got)
	}
}

func FuzzAnswers(f *testing.F) {
	f.Add(answer, download, int64(2), int64(6), int64(9))
	f.Add(strings.Replace(answer, `length": 9`, `length": 200000`, 1), download, int64(2), int64(100000), int64(1<<20))
	f.Fuzz(func(t *testing.T, answer, download string, offset, length, size int64) {
		if offset < 0 || length <= 0 || size < offset || length > size-offset {
			return
		}
		terms, err := Parse(strings.NewReader(answer), offset, length, size)
		if err != nil {
			return
		}
		steps := Plan(terms, offset, length, []*Base{{Index: NewIndex(terms), Content: strings.NewReader(download)}})
		if total(steps) != length {
			t.Fatalf("the steps for %d bytes are %+v", length, steps)
		}
		for _, s := range steps {
			if s.Term != nil && s.Term.Download.Length > s.Length {
				t.Fatalf("step %+v downloads more than it gives", s)
			}
		}
		for _, term := range terms {
			n, err := io.Copy(io.Discard, Decode(strings.NewReader(download), Step{Offset: term.Offset, Length: term.Length, Term: &term}))
			if n > term.Length || (err == nil && n != term.Length) {
				t.Fatalf("%+v gave %d bytes, %v", term, n, err)
			}
		}
	})
}
