package cli

import (
	"fmt"
	"regexp"
	"strings"
)

// numberRange matches a set of characters that was meant as a range of numbers, as in Slurm's gpu-[10-20].
var numberRange = regexp.MustCompile(`\[[^\]:]*(\d\d-\d|\d-\d\d)[^\]:]*\]`)

// hostPatterns is the value of --host. It takes the shell's spelling of a pattern.
type hostPatterns struct{ nonEmptyList }

// Set implements pflag.Value.
func (v hostPatterns) Set(text string) error {
	if set := numberRange.FindString(text); set != "" {
		return fmt.Errorf("%s matches one character, and is no range of numbers; list the hosts, or write a pattern such as 'gpu-1[0-9]'", set)
	}
	return v.nonEmptyList.Set(strings.ReplaceAll(text, "[!", "[^"))
}
