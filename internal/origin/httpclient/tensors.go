package httpclient

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"path"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/safetensors"
	"github.com/kettle-swarm/kettle/internal/source"
)

// A safetensors file states its own length, so even a writer that rests cannot pass its start off as the whole. Where no digest
// vouches for such a file, its header is read before its first byte is kept.

const (
	// lengthBytes is the size of the number with which the file begins.
	lengthBytes = 8
	// maxTensorHeader is the reference reader's limit.
	maxTensorHeader = 100_000_000
)

// IsText reports whether the start of a file is not empty, and has only what a text may have. A length may begin like UTF-16, but
// goes on with zeros.
func IsText(start []byte) bool {
	return len(start) > 0 && !bytes.Contains(start[:min(len(start), lengthBytes)], []byte{0, 0}) && strings.HasPrefix(http.DetectContentType(start), "text/")
}

// NamesTensors reports whether a file is named as one of the safetensors format.
func NamesTensors(name string) bool { return strings.EqualFold(path.Ext(name), ".safetensors") }

// TensorHeader keeps the start of a safetensors file that is written to it, up to the end of the header.
type TensorHeader struct{ start []byte }

// lacks returns how many more bytes the check needs, if the file has that many.
func (h *TensorHeader) lacks() int {
	const enoughForText = 512
	needed := enoughForText
	if len(h.start) > lengthBytes && h.start[lengthBytes] == '{' {
		if length := binary.LittleEndian.Uint64(h.start); length <= maxTensorHeader {
			needed = max(needed, lengthBytes+int(length))
		}
	}
	return needed - len(h.start)
}

func (h *TensorHeader) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0 && h.lacks() > 0; {
		n := min(len(rest), h.lacks())
		h.start, rest = append(h.start, rest[:n]...), rest[n:]
	}
	return len(p), nil
}

// Check fails if a file of some size, which a response has described, is text or is shorter than its header says. Bytes of no known format pass.
func (h *TensorHeader) Check(r Request, described http.Header, size int64) error {
	var fault string
	_, err := safetensors.Tensors(bytes.NewReader(h.start), size)
	switch short, isShort := errors.AsType[safetensors.ShortError](err); {
	case isShort:
		fault = "it is cut: " + short.Error()
	case size <= lengthBytes:
		fault = "it is too short to have a header"
	case IsText(h.start):
		fault = "it is text, such as a notice or a Git LFS pointer"
	default:
		return nil
	}
	if WrittenLongAgo(described) {
		return r.Misconfigured("this is no whole safetensors file, since %s; upload it again, or check any proxy", fault)
	}
	return Unsettled(r.Fail(errcode.Unavailable, "this is no whole safetensors file, since %s; waiting in case it is being written", fault))
}

// CheckTensors takes the body of a range from a file's start. It returns a body with the same bytes, or closes it and fails as
// [TensorHeader.Check] does. Open reads a later range, for a header that goes on past the body.
func (r Request) CheckTensors(resp *http.Response, body io.ReadCloser, file source.Entry,
	open func(offset, length int64) (io.ReadCloser, error),
) (io.ReadCloser, error) {
	if file.Key.HasDigest() || !NamesTensors(file.Path) {
		return body, nil
	}
	var header TensorHeader
	lacks := func() int64 { return min(int64(header.lacks()), file.Key.Size-int64(len(header.start))) }
	// fill reads until the header is whole or the body ends. A body gives its error again to its next reader.
	fill := func(from io.Reader) (err error) {
		had := len(header.start)
		for err == nil && lacks() > 0 {
			_, err = io.CopyN(&header, from, lacks())
		}
		if len(header.start) > had {
			return nil
		}
		return err
	}
	err := fill(body)
	taken := header.start
	for err == nil && lacks() > 0 {
		var more io.ReadCloser
		if more, err = open(int64(len(header.start)), lacks()); err == nil {
			err = fill(more)
			_ = more.Close()
		}
	}
	if err == nil {
		err = header.Check(r, resp.Header, file.Key.Size)
	}
	if err != nil {
		_ = body.Close()
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(taken), body), body}, nil
}
