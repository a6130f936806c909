package storage

import (
	"fmt"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// BenchmarkReadBackFromMemory tags a file that has just been written to tmpfs, through reads or through mappings.
func BenchmarkReadBackFromMemory(b *testing.B) {
	const size = 512 << 20
	secret := randomSecret().secret()
	for _, window := range []int64{0, 1 << 20, stripeLength} {
		b.Run(fmt.Sprint("mapped=", window), func(b *testing.B) {
			b.SetBytes(size)
			for b.Loop() {
				b.StopTimer()
				file, _ := os.OpenFile("/dev/shm", os.O_RDWR|unix.O_TMPFILE, 0o600)
				for span := make([]byte, spanLength); ; {
					if at, _ := file.Seek(0, 1); at == size {
						break
					}
					file.Write(span)
				}
				b.StartTimer()
				var group errgroup.Group
				group.SetLimit(runtime.GOMAXPROCS(0))
				for start := int64(0); start < size; start += stripeLength {
					group.Go(func() error {
						if window == 0 {
							return eachSpan(b.Context(), file, start, stripeLength, spanLength, func(span []byte, at int64) error {
								secret.appendTags(nil, span, at)
								return nil
							})
						}
						for at := start; at < start+stripeLength; at += window {
							data, err := unix.Mmap(int(file.Fd()), at, int(window), unix.PROT_READ, unix.MAP_SHARED)
							if err != nil {
								return err
							}
							unix.Madvise(data, unix.MADV_SEQUENTIAL) // Unmapping then marks no page as used.
							secret.appendTags(nil, data, at)
							unix.Munmap(data)
						}
						return nil
					})
				}
				if err := group.Wait(); err != nil {
					b.Fatal(err)
				}
				b.StopTimer()
				file.Close()
				b.StartTimer()
			}
		})
	}
}
