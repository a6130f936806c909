package watch

import (
	"bufio"
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// folder counts the times that its hold has ended.
type folder struct{ closed atomic.Int32 }

func (f *folder) Close() error {
	f.closed.Add(1)
	return nil
}

// piped is a printer that the test drives in place of Run, and its reader.
type piped struct {
	*Printer
	t      *testing.T
	reader *os.File
}

func newPiped(t *testing.T, options Options) piped {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	return piped{NewPrinter(writer, options), t, reader}
}

// print returns the line's folder, or nil if the line has to wait.
func (p piped) print(tag string) *folder {
	f := new(folder)
	line := Line{Tag: tag, Path: "/" + tag, Hold: f}
	if lines, _, _ := p.step(new(Line)); lines == nil {
		return nil
	}
	if _, _, err := p.step(&line); err != nil || line.Hold != nil {
		return nil
	}
	return f
}

func (p piped) reads(want string) {
	p.t.Helper()
	reader := bufio.NewReader(p.reader)
	if got, err := reader.ReadString('\n'); got != want+"\n" || reader.Buffered() > 0 {
		p.t.Fatalf("the reader gets %q (%v) and %d bytes more, and not %q", got, err, reader.Buffered(), want)
	}
}

func TestWithSkipALaterLineReplacesAnUnreadOne(t *testing.T) {
	p := newPiped(t, Options{Skip: true})
	inUse := p.print("a")
	p.reads("a\t/a")
	stale := p.print("b")
	p.print("c")
	for stale.closed.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	if inUse.closed.Load() != 0 {
		t.Error("the folder that is in use has gone")
	}
	p.reads("c\t/c")
}

func TestALineThatTheReaderHasBegunStays(t *testing.T) {
	p := newPiped(t, Options{Skip: true})
	p.print("abc")
	if _, err := p.reader.Read(make([]byte, 1)); err != nil || p.print("d") != nil || p.Withdraw("abc") {
		t.Fatalf("the line was taken back, or %v", err)
	}
	p.reads("bc\t/abc")
}

func TestWithoutSkipOnlyAWithdrawnLineIsTakenBack(t *testing.T) {
	p := newPiped(t, Options{})
	p.print("a")
	p.reads("a\t/a")
	if p.print("b") == nil || p.print("c") != nil || p.Withdraw("a") || !p.Withdraw("b") {
		t.Fatal("the wrong line was taken back")
	}
	p.print("a") // The name has gone back to what the reader has.
	p.print("c")
	p.reads("c\t/c")
}

func TestAReaderIsStuckOnlyOnceItsWatcherHasNothingToRelease(t *testing.T) {
	p := newPiped(t, Options{JSON: true})
	failsTwice := func(began time.Time) bool {
		p.Stuck(began)
		return p.Stuck(began)
	}
	p.print("a")
	p.reads(`{"version":"","tag":"a","path":"/a"}`)
	p.print("b")
	early := time.Now()
	if failsTwice(early) {
		t.Error("a reader with an unread line is stuck")
	}
	p.reads(`{"version":"","tag":"b","path":"/b"}`)
	if failsTwice(early) {
		t.Error("a download that began before a folder was released counts")
	}
	if !failsTwice(time.Now().Add(time.Second)) {
		t.Error("the reader is not stuck")
	}
	p.Fail(Failure{"full", 6})
	p.print("c")
	p.reads(`{"version":"","tag":"c","path":"/c"}`)
	p.step(new(Line))
	p.Fail(Failure{"full", 6})
	p.reads(`{"error":"full","code":6}`)
}

func TestAReaderBehindAFilterGetsNoWithdrawnLine(t *testing.T) {
	p := newPiped(t, Options{Skip: true})
	p.print("a")
	buffered, err := bufio.NewReader(p.reader).ReadString('\n') // A filter takes the line at once, for a reader that is still busy.
	if err != nil || buffered != "a\t/a\n" {
		t.Fatalf("the filter gets %q (%v)", buffered, err)
	}
	var bug error
	if !p.Withdraw("a") {
		bug = errors.New("the reader will get the line of an unpublished tag")
	}
	knownissue.Expect(t, bug)
}
