package wire

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// Draw counts bytes that a member has read outside any lease against the site's origin rate.
type Draw struct {
	Bytes int64 `cbor:"1,keyasint,omitzero"`
}

func (*Draw) returns(DrawReply) {}

func (Draw) limit() int { return SmallMessage }

func (m Draw) valid() bool { return m.Bytes >= 0 && m.Bytes <= source.MaxSize }

// DrawReply says how long the member must wait before it reads more.
type DrawReply struct {
	Wait time.Duration `cbor:"1,keyasint,omitzero"`
}
