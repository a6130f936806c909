package xet

import (
	"errors"
	"io"

	"github.com/kettle-swarm/kettle/internal/codec/xorb"
)

var errLength = errors.New("a term's chunks do not add up to its length")

// termReader decodes a download, and gives the part of it that a step wants.
type termReader struct {
	download io.Reader
	step     Step
	decoder  xorb.Decoder
	next     int    // the index of the next chunk in the download
	offset   int64  // where the term's next chunk lies in the file
	ready    []byte // decoded and wanted, but not yet read
}

// Decode returns the bytes of a step that has a term, given the body of that term's download.
func Decode(download io.Reader, step Step) io.Reader {
	return &termReader{download: download, step: step, next: step.Term.Download.Chunks.Start, offset: step.Term.Offset}
}

func (r *termReader) Read(p []byte) (int, error) {
	for len(r.ready) == 0 {
		if r.offset >= r.step.Offset+r.step.Length {
			return 0, io.EOF
		}
		if err := r.decodeChunk(); err != nil {
			return 0, err
		}
	}
	n := copy(p, r.ready)
	r.ready = r.ready[n:]
	return n, nil
}

func (r *termReader) decodeChunk() error {
	chunk, err := r.decoder.Next(r.download)
	if errors.Is(err, io.EOF) {
		return errLength
	} else if err != nil {
		return err
	}
	term := r.step.Term
	r.next++
	if r.next <= term.Chunks.Start {
		return nil
	}
	start, end := r.offset, r.offset+int64(len(chunk))
	if termEnd := term.Offset + term.Length; end > termEnd || (end == termEnd) != (r.next == term.Chunks.End) {
		return errLength
	}
	r.offset = end
	if from, to := max(start, r.step.Offset), min(end, r.step.Offset+r.step.Length); from < to {
		r.ready = chunk[from-start : to-start]
	}
	return nil
}
