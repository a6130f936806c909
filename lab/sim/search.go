package sim

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// RunAll runs count scenarios side by side, and returns their results in order.
func RunAll(count int, scenario func(i int) Scenario) []Result {
	results := make([]Result, count)
	var next atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := int(next.Add(1) - 1); i < count; i = int(next.Add(1) - 1) {
				results[i] = Run(scenario(i), nil)
			}
		})
	}
	workers.Wait()
	return results
}
