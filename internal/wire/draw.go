package wire

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// Draw counts bytes that a member has read outside any lease against the site's origin rate. The coordinator answers with
// the same ID, and with how long the member must wait before it reads more.
type Draw struct {
	ID    uint32        `cbor:"1,keyasint"`
	Bytes int64         `cbor:"2,keyasint,omitzero"`
	Wait  time.Duration `cbor:"3,keyasint,omitzero"`
}

func (Draw) limit() int { return SmallMessage }

func (m Draw) valid() bool { return m.Bytes >= 0 && m.Bytes <= source.MaxSize }
