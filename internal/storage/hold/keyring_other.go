//go:build !linux

package hold

func joinNewKeyring() int { return 0 }

func keyringState(int) jobState { return jobUnknown }

// CallKeyctl does nothing.
func CallKeyctl() error { return nil }
