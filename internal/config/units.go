package config

import (
	"errors"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Rate is a flag value in bytes a second, such as 100MiB or 250MB/s.
type Rate int64

// Set implements pflag.Value.
func (r *Rate) Set(text string) error {
	n, err := humanize.ParseBytes(strings.TrimSuffix(text, "/s"))
	if err != nil || n > math.MaxInt64 {
		return errors.New("want bytes a second, such as 100MiB")
	}
	*r = Rate(n)
	return nil
}

func (r *Rate) String() string { return strconv.FormatInt(int64(*r), 10) }

// Type implements pflag.Value.
func (*Rate) Type() string { return "RATE" }

// Patience is a flag value that is a duration or "forever".
type Patience time.Duration

// Forever is the longest patience.
const Forever Patience = math.MaxInt64

// Set implements pflag.Value.
func (p *Patience) Set(text string) error {
	if text == "forever" {
		*p = Forever
		return nil
	}
	d, err := time.ParseDuration(text)
	if err != nil || d <= 0 {
		return errors.New(`want a positive duration such as 10m, or "forever"`)
	}
	*p = Patience(d)
	return nil
}

func (p *Patience) String() string {
	switch *p {
	case 0:
		return ""
	case Forever:
		return "forever"
	}
	return time.Duration(*p).String()
}

// Type implements pflag.Value.
func (*Patience) Type() string { return "duration" }
