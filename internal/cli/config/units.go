package config

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Rate is a flag value in bytes a second. It is written in bytes, as in 100MiB or 250MB/s, or in bits, as in 2Gbit or
// 800Mbps.
type Rate int64

// Set implements pflag.Value. It refuses the spellings that some programs read as bits and others as bytes.
func (r *Rate) Set(text string) error {
	const examples = "bytes a second, such as 100MiB or 250MB, or bits a second, such as 2Gbit"
	pattern := regexp.MustCompile(`^([0-9.]+) ?((?i:[kmgt]i?)?)(B|Bps|(?i:bits?)|bps|b|)(?:/s)?$`)
	match := pattern.FindStringSubmatch(strings.TrimSpace(text))
	if match == nil {
		return errors.New("want " + examples)
	}
	number, prefix, unit := match[1], match[2], match[3]
	// To tc, "mbps" is bytes. To iperf a bare "M" is bits, and to curl it is bytes.
	if unit == "b" || unit == "bps" && prefix == strings.ToLower(prefix) || unit == "" && len(prefix) == 1 {
		return fmt.Errorf("that could mean bits or bytes; write %s%sbit for bits a second, or %[1]s%[2]sB for bytes",
			number, prefix)
	}
	n, err := humanize.ParseBytes(number + prefix)
	if unit == "bps" || strings.HasPrefix(strings.ToLower(unit), "bit") {
		n /= 8
	}
	// Zero means no limit, so a tiny rate must not round down to it.
	if err != nil || n > math.MaxInt64 || n == 0 && strings.Trim(number, "0.") != "" {
		return errors.New("want " + examples)
	}
	*r = Rate(n)
	return nil
}

func (r *Rate) String() string { return strconv.FormatInt(int64(*r), 10) }

// Type implements pflag.Value.
func (*Rate) Type() string { return "RATE" }

// parseDuration also takes a number of days, such as 30d.
func parseDuration(text string) (time.Duration, error) {
	if digits, ok := strings.CutSuffix(text, "d"); ok {
		days, err := strconv.ParseUint(digits, 10, 16)
		return time.Duration(days) * 24 * time.Hour, err
	}
	return time.ParseDuration(text)
}

// grace is a flag value like Age, which may be zero.
type grace time.Duration

// Set implements pflag.Value.
func (g *grace) Set(text string) error {
	d, err := parseDuration(text)
	if err != nil {
		return errors.New("want a duration, such as 36h or 7d")
	}
	*g = grace(d)
	return nil
}

func (g *grace) String() string { return time.Duration(*g).String() }

// Type implements pflag.Value.
func (*grace) Type() string { return "duration" }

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
	d, err := parseDuration(text)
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

// Size is a flag value in bytes, such as 2TB or 500GiB.
type Size int64

// thousands matches a size whose commas separate thousands. The parser drops every comma, and would read 1,5TB as 15TB.
var thousands = regexp.MustCompile(`^[1-9]\d{0,2}(,\d{3})+([^\d,][^,]*)?$`)

// Set implements pflag.Value.
func (s *Size) Set(text string) error {
	if number, err := strconv.ParseFloat(strings.TrimSpace(text), 64); err == nil && number != math.Trunc(number) {
		return errors.New("a fraction needs a unit, as in 1.5TB")
	}
	if strings.Contains(text, ",") && !thousands.MatchString(text) {
		return errors.New("want a point in a fraction, such as 1.5TB")
	}
	n, err := humanize.ParseBytes(text)
	// Zero means no limit, so 0.15 must not round down to it.
	if err != nil || n > math.MaxInt64 || n == 0 && strings.ContainsAny(text, "123456789") {
		return errors.New("want a size, such as 500GiB")
	}
	*s = Size(n)
	return nil
}

func (s *Size) String() string { return strconv.FormatInt(int64(*s), 10) }

// Type implements pflag.Value.
func (*Size) Type() string { return "SIZE" }

// Space is a flag value that is a size, or a share of a disk such as 15%.
type Space struct {
	Size    Size
	Percent float64
}

// Set implements pflag.Value.
func (s *Space) Set(text string) error {
	var parsed Space
	var err error
	if number, isShare := strings.CutSuffix(text, "%"); isShare {
		parsed.Percent, err = strconv.ParseFloat(strings.TrimSpace(number), 64)
	} else {
		err = parsed.Size.Set(text)
	}
	if inRange := parsed.Percent >= 0 && parsed.Percent < 100; err != nil || !inRange {
		return errors.New("want a size, such as 500GiB, or a share of the disk, such as 15%")
	}
	*s = parsed
	return nil
}

// On returns the bytes that the value means on the disk of a folder.
func (s *Space) On(dir string) int64 {
	return int64(s.Size) + int64(s.Percent/100*float64(vfs.Capacity(dir)))
}

func (s *Space) String() string {
	if s.Percent > 0 {
		return fmt.Sprint(s.Percent, "%")
	}
	return s.Size.String()
}

// Type implements pflag.Value.
func (*Space) Type() string { return "SIZE" }

// Age is a flag value that is a duration or a number of days.
type Age time.Duration

// Set implements pflag.Value.
func (a *Age) Set(text string) error {
	d, err := parseDuration(text)
	if err != nil || d <= 0 {
		return errors.New("want a positive duration, such as 36h or 30d")
	}
	*a = Age(d)
	return nil
}

func (a *Age) String() string {
	if *a == 0 {
		return ""
	}
	return time.Duration(*a).String()
}

// Type implements pflag.Value.
func (*Age) Type() string { return "AGE" }

// Count is a flag value that is a decimal number. The flag package's own would read 010 as 8.
type Count int

// Set implements pflag.Value.
func (c *Count) Set(text string) error {
	n, err := strconv.Atoi(text)
	if err != nil {
		return errors.New("want a whole number")
	}
	*c = Count(n)
	return nil
}

func (c *Count) String() string { return strconv.Itoa(int(*c)) }

// Type implements pflag.Value.
func (*Count) Type() string { return "int" }
