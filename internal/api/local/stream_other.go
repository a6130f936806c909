//go:build !linux

package local

import (
	"os"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

var errNoStreams = errcode.New(errcode.Invalid, "streams need Linux; use `kettle pull`")

// SealMemory fails here.
func SealMemory(*os.File) error { return errNoStreams }

func (*account) mapMemory(*os.File) ([]byte, func(), error) { return nil, nil, errNoStreams }
