package cpu

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// The garbage that may gather between two collections is usualGarbage, within these shares of the live heap. A small heap is
// mostly pooled buffers without pointers, which cost a collection next to nothing. A large one is the records of many files.
const (
	usualGarbage           = 56 << 20
	minPercent, maxPercent = 20, 50
)

// KeepHeapSmall trades some CPU for less memory than Go takes by itself, for the rest of the process's life.
func KeepHeapSmall() {
	now := [...]metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/gogc:percent"}}
	metrics.Read(now[:])
	if percent := garbagePercent(now[0].Value.Uint64()); percent != now[1].Value.Uint64() { // Setting it stops every core.
		debug.SetGCPercent(int(percent))
	}
	runtime.AddCleanup(new(*int), func(struct{}) { KeepHeapSmall() }, struct{}{}) // That runs after the next collection.
}

func garbagePercent(live uint64) uint64 {
	return min(max(100*usualGarbage/max(live, 1), minPercent), maxPercent)
}
