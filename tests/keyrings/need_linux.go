package keyrings

import (
	"testing"

	"golang.org/x/sys/unix"
)

// Need skips a test under a seccomp filter, or if the kernel refuses keyrings.
func Need(t testing.TB) {
	t.Helper()
	if mode, err := unix.PrctlRetInt(unix.PR_GET_SECCOMP, 0, 0, 0, 0); err != nil || mode != 0 {
		t.Skip("this test cannot run under a seccomp filter")
	}
	if _, err := unix.KeyctlGetKeyringID(unix.KEY_SPEC_SESSION_KEYRING, false); err != nil {
		t.Skipf("this test needs the kernel's keyrings: %v", err)
	}
}
