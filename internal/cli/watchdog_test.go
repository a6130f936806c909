package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/node/loop"
)

const testPeriod = 50 * time.Millisecond

type idleMachine struct{}

func (idleMachine) Wake(time.Time)   {}
func (idleMachine) Flush() time.Time { return time.Now().Add(time.Hour) }

// runWatchedLoop is the body of a process whose loop gets stuck, on its own log, once its standard input ends.
func runWatchedLoop(data string) {
	l := loop.New()
	go l.Run(context.Background(), idleMachine{}, func(time.Time) {})
	go watchdog(l, testPeriod, data)
	io.Copy(io.Discard, os.Stdin)
	l.Post(func() { os.Stderr.Write(make([]byte, 16<<20)) })
	select {}
}

func TestTheWatchdogSitsOutAPauseButEndsAStuckLoopWhoseLogIsBlocked(t *testing.T) {
	if data := os.Getenv("WATCHED_DATA"); data != "" {
		runWatchedLoop(data)
	}
	t.Parallel()
	data, socket := t.TempDir(), filepath.Join(os.TempDir(), fmt.Sprint("kettle-notify-", os.Getpid()))
	systemd, err := net.ListenPacket("unixgram", socket)
	if err != nil {
		t.Fatal(err)
	}
	defer os.Remove(socket)
	defer systemd.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), "WATCHED_DATA="+data, "NOTIFY_SOCKET="+socket)
	input, _ := child.StdinPipe()
	child.StderrPipe() // Nobody reads it.
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	hear := func(when string) {
		message := make([]byte, 100)
		for range 5 {
			systemd.SetReadDeadline(time.Now().Add(20 * time.Second))
			if n, _, err := systemd.ReadFrom(message); string(message[:max(n, 0)]) != "WATCHDOG=1" {
				t.Fatalf("%s, systemd hears nothing: %v", when, err)
			}
		}
	}
	hear("at first")
	child.Process.Signal(syscall.SIGSTOP)
	time.Sleep(testPeriod * watchPatience * 3 / 2)
	child.Process.Signal(syscall.SIGCONT)
	hear("after a pause")

	input.Close()
	child.Wait()
	stacks, _ := os.ReadFile(filepath.Join(data, stacksFile))
	if child.ProcessState.ExitCode() != exitFailed || !strings.Contains(string(stacks), "loop.(*Loop).Run") {
		t.Errorf("the process ended with %v, and left these stacks:\n%s", child.ProcessState, stacks)
	}
}

func TestALogThatNobodyReadsDropsLinesAndSaysHowMany(t *testing.T) {
	r, w := io.Pipe()
	q := newLogQueue(w)
	log, err := newLogger(config.Settings{LogLevel: "info", LogFormat: "json"}, new(slog.LevelVar), q)
	if err != nil {
		t.Fatal(err)
	}
	const total = 3 * maxUnwritten / 1000
	for range total {
		log.Info(strings.Repeat("x", 1000))
	}
	go func() {
		q.close()
		<-q.written
		w.Close()
	}()
	var read, dropped int
	for lines := bufio.NewScanner(r); lines.Scan(); {
		var n int
		_, count, _ := strings.Cut(lines.Text(), `"lines":`)
		if fmt.Sscanf(count, "%d}", &n); n == 0 {
			read++
		}
		dropped += n
	}
	if dropped == 0 || read+dropped != total {
		t.Errorf("of %d lines, %d were read and %d reported as dropped", total, read, dropped)
	}
}
