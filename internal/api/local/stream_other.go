//go:build !linux

package local

import (
	"os"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

var errNoStreams = errcode.New(errcode.Invalid, "streams need Linux; use `kettle pull`")

// ShareMemory fails here.
func ShareMemory(*os.File) (*SharedMemory, error) { return nil, errNoStreams }

// Pay does nothing here.
func (*SharedMemory) Pay([]Read) {}

func (*SharedMemory) isPaid(_, _ int64) bool { return false }

func (*account) mapMemory(*os.File) (*SharedMemory, func(), error) { return nil, nil, errNoStreams }
