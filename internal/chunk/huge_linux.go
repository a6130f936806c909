package chunk

import "golang.org/x/sys/unix"

// makeHuge moves memory to huge pages, if the kernel has some. It takes only those of which a part is in use.
func makeHuge(b []byte) {
	for i := 0; i < len(b); i += hugePage {
		b[i] = 1
	}
	_ = unix.Madvise(b, unix.MADV_COLLAPSE)
}
