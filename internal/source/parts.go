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
