// Package xet makes sense of what a hub's Xet service says about a file, and plans the cheapest way to get a range
// of it. It sends no requests.
//
// The service describes a file as a list of terms. Each is a run of chunks in a xorb, which is an object of up to
// 64 MiB that several files may share. A download is given no hash of any chunk, so nothing that is planned here is
// proof of anything: the caller must check the file against its SHA-256.
package xet

import (
	"encoding/json"
	"errors"
	"io"

	"github.com/kettle-swarm/kettle/internal/codec/xorb"
)

const (
	// maxAnswer bounds the service's answer. That for a 5 GB file that shares nothing with others has about 100 KB.
	maxAnswer = 16 << 20
	// maxChunks and maxXorbSize are twice what the protocol lets a xorb hold.
	maxChunks   = 16 << 10
	maxXorbSize = 128 << 20
)

// Chunks is a run of chunks in a xorb, by index. End is not part of it.
type Chunks struct {
	Start int `json:"start"`
	End   int `json:"end"`
}

func (c Chunks) valid() bool { return c.Start >= 0 && c.Start < c.End && c.End <= maxChunks }

func (c Chunks) count() int { return c.End - c.Start }

// Term is a part of a file that is one run of chunks.
type Term struct {
	Xorb   string
	Chunks Chunks
	// Offset and Length say where the decoded chunks lie in the file.
	Offset, Length int64
	// Download is the shortest one that has all the chunks. It is zero if the service offered none.
	Download Download
}

// Download is a range of a xorb for which the service has signed a link. It refuses any other range.
type Download struct {
	URL            string
	Chunks         Chunks
	Offset, Length int64
}

// reconstruction is the service's answer.
type reconstruction struct {
	Skip  int64 `json:"offset_into_first_range"`
	Terms []struct {
		Hash   string `json:"hash"`
		Chunks Chunks `json:"range"`
		Length int64  `json:"unpacked_length"`
	} `json:"terms"`
	Xorbs map[string][]struct {
		URL    string `json:"url"`
		Ranges []struct {
			Chunks Chunks `json:"chunks"`
			// Bytes includes its end.
			Bytes struct{ Start, End int64 } `json:"bytes"`
		} `json:"ranges"`
	} `json:"xorbs"`
}

// Parse reads the service's answer about length bytes from offset, in a file of some size. The terms that it returns
// follow each other, lie within the file and cover that range. The first and the last may reach beyond it.
func Parse(answer io.Reader, offset, length, size int64) ([]Term, error) {
	var r reconstruction
	if json.NewDecoder(io.LimitReader(answer, maxAnswer)).Decode(&r) != nil {
		return nil, errors.New("a reconstruction that cannot be read")
	}
	if r.Skip < 0 || r.Skip > offset {
		return nil, errors.New("a reconstruction that starts outside the file")
	}
	downloads := r.downloads()
	var terms []Term
	at := offset - r.Skip
	for _, t := range r.Terms {
		if at >= offset+length {
			break
		}
		if !t.Chunks.valid() || t.Length < int64(t.Chunks.count()) ||
			t.Length > min(int64(t.Chunks.count())*xorb.MaxChunk, maxXorbSize, size-at) {
			return nil, errors.New("a reconstruction with a term of an impossible length")
		}
		if at+t.Length > offset {
			terms = append(terms, Term{
				Xorb: t.Hash, Chunks: t.Chunks, Offset: at, Length: t.Length,
				Download: shortest(downloads[t.Hash], t.Chunks),
			})
		}
		at += t.Length
	}
	if at < offset+length {
		return nil, errors.New("a reconstruction that ends too soon")
	}
	return terms, nil
}

// downloads lists the possible ones by xorb.
func (r *reconstruction) downloads() map[string][]Download {
	const maxPerXorb = 256 // Each term searches the list. Terms that find nothing are fetched as plain ranges.
	all := map[string][]Download{}
	for hash, links := range r.Xorbs {
		for _, link := range links {
			for _, signed := range link.Ranges {
				first, last := signed.Bytes.Start, signed.Bytes.End
				if signed.Chunks.valid() && first >= 0 && first <= last && last < maxXorbSize && len(all[hash]) < maxPerXorb {
					all[hash] = append(all[hash], Download{link.URL, signed.Chunks, first, last - first + 1})
				}
			}
		}
	}
	return all
}

func shortest(downloads []Download, wanted Chunks) (best Download) {
	for _, d := range downloads {
		if d.Chunks.Start <= wanted.Start && d.Chunks.End >= wanted.End && (best.Length == 0 || d.Length < best.Length) {
			best = d
		}
	}
	return best
}
