package source

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// MaxUploadParts is ten times the number of parts that S3 allows an object.
const MaxUploadParts = 100_000

// Parts lists the sizes of an upload's parts, in order. "6,5*3,2" means 6, 5, 5, 5 and 2 bytes. It is text so that entries stay comparable.
type Parts string

// PartsOf returns the list of some sizes.
func PartsOf(sizes []int64) Parts {
	var runs []string
	for len(sizes) > 0 {
		count := 1
		for count < len(sizes) && sizes[count] == sizes[0] {
			count++
		}
		runs = append(runs, strings.TrimSuffix(fmt.Sprint(sizes[0], "*", count), "*1"))
		sizes = sizes[count:]
	}
	return Parts(strings.Join(runs, ","))
}

// Sizes returns the size of each part. It returns nil for a list that is empty or malformed.
func (p Parts) Sizes() (sizes []int64) {
	for run := range strings.SplitSeq(string(p), ",") {
		sizeText, countText, repeated := strings.Cut(run, "*")
		if !repeated {
			countText = "1"
		}
		size, sizeErr := strconv.ParseInt(sizeText, 10, 64)
		count, countErr := strconv.Atoi(countText)
		if sizeErr != nil || countErr != nil || size < 1 || count < 1 || count > MaxUploadParts-len(sizes) {
			return nil
		}
		sizes = append(sizes, slices.Repeat([]int64{size}, count)...)
	}
	return sizes
}

// UsualPartSizes returns the sizes of part, as upload tools choose them, that cut a file into so many parts. The likeliest come first.
// The first is part of a key, so docs/reference/manifest.md fixes the order.
func UsualPartSizes(size int64, parts int) (sizes []int64) {
	const mib, mb, most = 1 << 20, 1_000_000, 16 // Each may cost a pass over the file.
	add := func(part int64) {
		if part > 0 && part < ListedParts && (size+part-1)/part == int64(parts) && len(sizes) < most && !slices.Contains(sizes, part) {
			sizes = append(sizes, part)
		}
	}
	if parts == 1 {
		add(size)
		return sizes
	}
	for _, count := range []int64{8, 5, 16, 15, 10, 50, 64, 100, 32, 128, 256, 512, 1024} {
		add(count * mib)
	}
	for _, unit := range []int64{mib, mb} {
		least := max((size/int64(parts)+unit-1)/unit, 5)
		for count := range int64(most) {
			add((least + count) * unit)
		}
	}
	if parts >= 9_999 { // A file that would have too many parts is divided evenly.
		add((size + 9_999) / 10_000)
		add(size/10_000 + 1)
	}
	return sizes
}

// WithUsualParts completes the checksum of a file in so many parts, whose sizes its store does not tell. It is zero if no usual size fits.
func (c Checksum) WithUsualParts(size int64, parts int) Checksum {
	sizes := UsualPartSizes(size, parts)
	if len(sizes) == 0 {
		return Checksum{}
	}
	c.PartSize = uint32(sizes[0])
	return c
}
