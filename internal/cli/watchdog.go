package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"time"
)

// A daemon is stuck once its loop has failed watchPatience checks in a row. That leaves time to restart it before its
// site takes it for dead.
const (
	watchPeriod   = time.Second
	watchPatience = 30
)

// stacksFile, in the data folder, has the stacks of the last daemon that was stuck.
const stacksFile = "stacks.txt"

type watched interface {
	Watch(period time.Duration, patience int, alive func()) (stuck bool)
}

// watchdog ends the process if a node's loop stops, so that it is restarted. It first writes every goroutine's stack to
// the log and to the data folder. Either may be blocked, so neither waits for the other, and the exit waits for
// neither.
func watchdog(n watched, period time.Duration, data string) {
	if !n.Watch(period, watchPatience, func() { notifySystemd("WATCHDOG=1") }) {
		return
	}
	defer os.Exit(exitFailed)
	time.AfterFunc(lastWords, func() { os.Exit(exitFailed) })
	report := bytes.NewBufferString("kettle: the daemon is stuck, and exits; please report this bug with these stacks\n")
	_ = pprof.Lookup("goroutine").WriteTo(report, 2)
	var writers sync.WaitGroup
	writers.Go(func() { _, _ = os.Stderr.Write(report.Bytes()) })
	writers.Go(func() { _ = os.WriteFile(filepath.Join(data, stacksFile), report.Bytes(), 0o600) })
	writers.Wait()
}
