//go:build linux

// Transport measures what it costs to move a file, piece by piece, between two
// processes. It prints wall time and each side's CPU seconds per GiB.
package main

import (
	"bufio"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var (
	mode        = flag.String("mode", "frames", "http, frames, corked, buffered, sealed or plain")
	piece       = flag.Int64("piece", 4<<20, "bytes per request")
	frame       = flag.Int("frame", 256<<10, "bytes per frame, read and write")
	size        = flag.Int64("size", 1<<30, "bytes in the file")
	window      = flag.Int64("window", 16<<20, "bytes requested and not yet received")
	read        = flag.String("read", "pread", "how the sender reads: pread or mmap")
	write       = flag.String("write", "pwrite", "how the receiver writes: pwrite, fallocate, mmap or discard")
	dir         = flag.String("dir", "/dev/shm", "where both files live")
	connections = flag.Int("connections", 4, "connections in http mode")
	socket      = flag.Int("socket", 0, "bytes of socket buffer for frames; 0 lets the kernel choose")
	serve       = flag.String("serve", "", "be the sender of this file")
)

func main() {
	flag.Parse()
	if *serve != "" {
		runSender()
		return
	}
	work := must(os.MkdirTemp(*dir, "transport"))
	defer os.RemoveAll(work)
	src, dst := filepath.Join(work, "src"), filepath.Join(work, "dst")
	must(io.CopyN(must(os.Create(src)), rand.Reader, *size))

	sender := exec.Command(os.Args[0], append(os.Args[1:], "-serve", src)...)
	sender.Stderr = os.Stderr
	stop, out := must(sender.StdinPipe()), must(sender.StdoutPipe())
	check(sender.Start())
	addr := strings.TrimSpace(must(bufio.NewReader(out).ReadString('\n')))

	start, before := time.Now(), cpu()
	if *mode == "http" {
		receiveHTTP(addr, newSink(dst))
	} else {
		receiveFrames(addr, newSink(dst))
	}
	wall, receiver := time.Since(start), cpu()-before
	stop.Close()
	check(sender.Wait())
	if *write != "discard" {
		check(exec.Command("cmp", src, dst).Run())
	}

	gib := float64(*size) / (1 << 30)
	send := (sender.ProcessState.UserTime() + sender.ProcessState.SystemTime()).Seconds() / gib
	receive := receiver.Seconds() / gib
	fmt.Printf("wall %.2f send %.2f receive %.2f total %.2f\n", wall.Seconds()/gib, send, receive, send+receive)
}

func runSender() {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	fmt.Println(listener.Addr())
	if *mode == "http" {
		go sendHTTP(listener, newSource(*serve))
	} else {
		go sendFrames(listener, newSource(*serve))
	}
	must(io.Copy(io.Discard, os.Stdin))
}

// A source returns len(buf) bytes of the file from off, in buf if it must copy.
type source func(buf []byte, off int64) []byte

func newSource(path string) source {
	f := must(os.Open(path))
	if *read == "mmap" {
		mapped := must(unix.Mmap(int(f.Fd()), 0, int(*size), unix.PROT_READ, unix.MAP_SHARED))
		return func(buf []byte, off int64) []byte {
			part := mapped[off:][:len(buf)]
			check(unix.Madvise(part, unix.MADV_POPULATE_READ))
			return part
		}
	}
	return func(buf []byte, off int64) []byte { return buf[:must(f.ReadAt(buf, off))] }
}

// A sink stores data at off.
type sink func(data []byte, off int64)

func newSink(path string) sink {
	f := must(os.Create(path))
	check(f.Truncate(*size))
	switch *write {
	case "discard":
		return func([]byte, int64) {}
	case "fallocate":
		check(unix.Fallocate(int(f.Fd()), 0, 0, *size))
	case "mmap":
		mapped := must(unix.Mmap(int(f.Fd()), 0, int(*size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
		return func(data []byte, off int64) {
			part := mapped[off:][:len(data)]
			check(unix.Madvise(part, unix.MADV_POPULATE_WRITE))
			copy(part, data)
		}
	}
	return func(data []byte, off int64) { must(f.WriteAt(data, off)) }
}

func cpu() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
