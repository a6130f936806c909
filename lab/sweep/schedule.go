package sweep

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Select returns the draws that a list such as "7,41-60" names, or all of them for an empty list.
func Select(list string) ([]Draw, error) {
	var numbers []int
	for part := range strings.SplitSeq(cmp.Or(list, fmt.Sprint("1-", Count)), ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, _ := strconv.Atoi(from)
		last, _ := strconv.Atoi(to)
		if first < 1 || last < first || last > Count {
			return nil, fmt.Errorf("%q names no draws: give numbers from 1 to %d, as in 7,41-60", part, Count)
		}
		for number := first; number <= last; number++ {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	var draws []Draw
	for _, number := range slices.Compact(numbers) {
		draws = append(draws, New(number))
	}
	return draws, nil
}

// Budget is how much of the lab's machine some draws take together.
type Budget struct {
	Nodes  int64
	Memory int64
	// Rate is the bytes a second that all nodes receive, when they keep to the floor.
	Rate int64
}

// nodeMemory is what a daemon and its pull take, beside their files.
const nodeMemory = 30 << 20

// Cost returns what the draw takes while real processes run it.
func (d Draw) Cost() Budget {
	nodes := int64(d.Nodes)
	rate := nodes * scaledSize / int64(scaledFloor.Seconds())
	return Budget{Nodes: nodes, Memory: nodes * (scaledSize + nodeMemory), Rate: rate}
}

func (b Budget) plus(sign int64, c Budget) Budget {
	return Budget{b.Nodes + sign*c.Nodes, b.Memory + sign*c.Memory, b.Rate + sign*c.Rate}
}

func (b Budget) within(limit Budget) bool {
	return b.Nodes <= limit.Nodes && b.Memory <= limit.Memory && b.Rate <= limit.Rate
}

// Run calls run for each draw, for as many at once as the budget allows. The largest start first, and smaller ones fill
// what they leave. A draw that exceeds the budget runs alone. Once the context ends, no more start.
//
// Each result goes to finished, from the caller's goroutine.
func Run(ctx context.Context, draws []Draw, limit Budget, run func(Draw) Result, finished func(Result)) {
	waiting := slices.SortedStableFunc(slices.Values(draws), func(a, b Draw) int {
		return cmp.Compare(b.Cost().Rate, a.Cost().Rate)
	})
	results := make(chan Result)
	var used Budget
	for {
		waiting = slices.DeleteFunc(waiting, func(d Draw) bool {
			if ctx.Err() != nil || (used.Nodes > 0 && !used.plus(1, d.Cost()).within(limit)) {
				return false
			}
			used = used.plus(1, d.Cost())
			go func() { results <- run(d) }()
			return true
		})
		if used.Nodes == 0 {
			return
		}
		result := <-results
		used = used.plus(-1, result.Cost())
		finished(result)
	}
}
