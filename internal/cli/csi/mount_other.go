//go:build !linux

package csi

import "errors"

func mountReadOnly(_, _ string, _ uintptr) error { return errors.ErrUnsupported }

func unmount(string) error { return errors.ErrUnsupported }
