package scenario

import (
	"fmt"

	"github.com/dustin/go-humanize"
)

// Bytes is a size, or a rate in bytes a second, written like "512MiB" or "250MB".
type Bytes int64

// UnmarshalText implements [encoding.TextUnmarshaler].
func (b *Bytes) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	if err != nil {
		return fmt.Errorf("%q is not a size: write it like \"512MiB\"", text)
	}
	*b = Bytes(n)
	return nil
}

func (b Bytes) String() string { return humanize.IBytes(uint64(b)) }
